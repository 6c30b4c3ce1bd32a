# A node that woke made a change whose caller had long gone

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A removal timed out at a frozen ingest node. The name was set anew elsewhere. The node woke and removed it.

**Cause.** The node numbered the request when it read it, and never asked whether the caller was still there.

**Fix and cost.** As in [the late packet](audit-late-packet-undoes-closure.md). A node that freezes before it has
confirmed its caller drops the change. One that freezes later already holds a version below those that follow.

**Test.** `late_changes_test.py` freezes an ingest node, and then a query node.
