# An old node that crashed before an upgrade could not be seen or drained

Status: fixed for an upgrade in the runbook's order, and open if the leader changes once more. Found by a tester (a model) with real processes, in a fix that was not yet released.

**Seen.** A query node of 0.11.0 died, and the others were upgraded. The level [waited for it](halt-level-forgets-crashed-old-node.md), but `status` said "about to rise", and `drain` knew no such node.

**Cause.** Only `LevelKeeper` learned of the last leader's silent nodes. `status` and `drain` go by the controller's roster.

**Fix.** In an upgrade, a controller keeps the silent query and traffic nodes of the view that it takes over from, for ten minutes or until the level rises. It lists them as down, and lets them be drained. This costs nothing outside an upgrade.

**What stays.** The leader after that learns of them only from the manifest, which its controller does not see. That needs a field in the ingest nodes' reports. The level still rises after ten minutes.
The tester once saw the same wait after a way back, for a node that had crashed in the first attempt. That was not looked into.

**Tests.** `CrashedOldNode.IsListedAndCanBeDrainedUnderTheNextLeader`. `CrashedOldNode.CanBeDrainedUnderALaterLeader` is expected to fail.
