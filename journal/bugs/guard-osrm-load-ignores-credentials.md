# `load --osrm` ignored `--token-file` and `--ca-file`

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Against a cluster with TLS, every call failed with "certificate verify failed".

**Cause.** Its loops were made with no credentials.

**Fix.** They get those that the library would. The local secret is not among them.

**Test.** `tests/end_to_end/osrm_load_test.py` checks which token arrives.

**Cost.** None.
