# The admin token read every driver's last fix

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** `GetSnapshot` names each checkpoint's state, and both `GetBlob` methods handed it over.

**Cause.** Both were open to the admin for any hash, and since 0.9.0 an owner's whole state is a blob.

**Fix.** `Store/GetBlob`, which only nodes use, takes the secret. `Snapshots/GetBlob` gives a state or its steps to nobody, as owners get
those from the store. This also covers what 0.9.0 has stored, which encryption would not, and needs no feature level. A node of 0.9.0 hands
them out until it is upgraded.

**Test.** `tests/end_to_end/admin_token_test.py`.

**Cost.** None.

**Left.** [The evidence](guard-admin-token-reads-evidence.md) needed a fix of its own. Nothing is encrypted, so whoever reads the files
of the store reads the fixes (K57, K58).
