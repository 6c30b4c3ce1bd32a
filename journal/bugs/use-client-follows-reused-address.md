# The C++ client called whatever took a dead node's address

Status: fixed.

Found by a tester (a model) while trying to break the fix of [a client that forgot nodes](audit-library-forgets-query-nodes.md).

**Seen.** Another cluster took the address of a killed ingest node. When the first cluster lost its majority, `probes push`
said that a batch was stored, and the other cluster had it. With a web server at a killed query node's address, stalls of
100 ms failed 42 of 556 matching calls, and none without the server.

**Cause.** The client remembers lost nodes for ten minutes. It named no cluster, took a newer view from any of them, and
ended a call at any error that is not transient.

**Fix.** `GetView` says which cluster answers. Once the client has a majority's view, its calls name that cluster, and
nodes of another refuse them. It takes another cluster's view only from a URL that it was given, after 10 s with no news.
A lost node's reply counts as `unavailable` if it could be any server's: a refused token, an unknown path, a page.

The Python client stayed for ever on a given URL that refused like that. It now gives each other URL one try.

**Tests.** `test_sends_nothing_to_another_cluster_that_takes_a_dead_nodes_address` in `push_test.py`, `TwoAddresses.*`,
`Split.AStrangerAtALostNodesAddressFailsNoCall`, and `test_one_wrong_server_fails_no_call*` in `python_transport_test.py`.

**Cost.** About 40 bytes a call. If a cluster is made anew at the same URLs, a running client's pushes are refused for up
to 20 s from the old one's end, as a call that has begun keeps naming the old one. A client that has seen only a minority's view is not protected. Nor are other clients,
which call only the URLs that they are given.
