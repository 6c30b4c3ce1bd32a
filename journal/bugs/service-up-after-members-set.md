# `kestrel up` waited for ingest nodes that had been removed

Status: fixed. Found by a tester (a model) while testing 0.5.0.

`up` waited for `/ready` of every process, which a removed member never passes. It now asks the store for its members,
and skips the others. Members that are catching up are still awaited.

Test: `test_it_comes_up_after_ingest_nodes_were_removed` in `up_test.py`.
