# A `members set` that was given up undid a later one

Status: fixed. Found by a model while it read the code for orders that have no version.

**Seen.** In the simulation. The link to a node was cut while a request to replace C by D was on its way, and the command was stopped. A second command,
through another node, confirmed the old members. Once the link was back, the first request replaced C. An operator who then stops D has lost a disk unawares.

**Cause.** A node draws a change's ballot when the request arrives, so the last to arrive won.

**Fix.** The request names the ballot of the membership that the command has seen. Once a quorum has promised the new ballot, the node refuses if that
membership has been changed since. A command that still runs looks again and repeats.

**Test.** `StoreStory.AChangeThatWasGivenUpDoesNotUndoALaterOne`.

**Cost.** `ChangeMembers` has a new field, and both the command and the node must know it. A late request can still interrupt a change that is under way, whose
command then fails and says so.

**Also.** A tester (a model) saw a command that was overtaken while it waited for the leases wait out its timeout, and then name its own members as the present ones. After 5 s it
now looks at the members, and fails if they are others. `Replacement` in `ingest_disks_test.py` tests that.
