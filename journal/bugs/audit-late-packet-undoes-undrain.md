# A `drain` that was given up on undid a later `drain --undo`

Status: fixed. Found by a tester (a model) while cutting the operator's link in the middle of commands.

**How it showed.** The link dropped while `drain` polled, and the command was ended. `drain --undo` through another node succeeded. When
the link came back, TCP sent the last poll again, and the node was drained for good, in 2 of 2 runs.

**Cause.** Each poll is the order itself, and had nothing to date it.

**Fix.** An order names the newest snapshot of the leader's last reply, and is obeyed only while that is still the newest. Every command
ends with an obeyed order under a newer snapshot than its first, so nothing sent before it can count afterwards.

**Failed attempts.** Asking whether the caller still waits, as for overrides, passed a unit test and failed the tester's case. On Kestrel's
own connections that looks only for the end of the input, which comes after the late request. A connection of its own changed nothing.

**Test.** `Drain.AnOrderFromBeforeTheNewestSnapshotIsNotObeyed`.

**Cost.** Two new fields, and one more round trip for each snapshot that a command waits through. A command or a leader from before 0.7.0
works, without this guard.
