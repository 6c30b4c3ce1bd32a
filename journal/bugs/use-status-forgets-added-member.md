# `status` went by the ingest nodes that the leader was started with

Status: fixed. Found by a tester (a model) while growing a cluster from three ingest nodes to five.

**How it showed.** Both new members died. Ten minutes later `status` showed no problem, so the manual allowed a reboot that lost the
majority. After a member was removed, `status` missed it until the leader restarted.

**Cause.** A dead node is forgotten after ten minutes, and the list of those that must be there was the leader's `--ingest`.

**Fix.** It is the store's members, once the leader knows them.

**Test.** `Status.MissesTheStoresMembersAndNotThoseThatNodesWereStartedWith`, which failed without the fix.

**Cost.** None.
