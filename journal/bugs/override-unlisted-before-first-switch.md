# A removed override left the list before answers had it

Status: fixed. Found by a tester (a model) in [a promise check](../audit.md), once.

**Seen.** A closure was removed 4 s before a power cut. Afterwards `override list` lacked it about 2 s before answers did.

**Cause.** With no snapshot in service, the list went by the newest alone. But the query nodes may be staging an older one.

**Fix.** The list takes in every snapshot that is on its way into service. With none in service, a node that lacks the one being staged refuses to list.

**Test.** `RemovedOverride.IsListedWhileTheFirstSnapshotToServeHasIt`. It holds up the first staging, and cuts no power.

**Cost.** That refusal, for some seconds after a restart of all nodes.
