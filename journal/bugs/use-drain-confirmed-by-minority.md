# In a split, `drain` and `drain --undo` succeeded on the minority's side and changed nothing

Status: fixed.

**Seen.** Found by a tester (a model) while cutting off the leader's host. After an order on the majority's side, the
opposite order through the cut-off host succeeded at once, 3 times of 3. The node that "can be stopped" served every region.

**Cause.** The leader called an order saved if the newest manifest that it had heard of agreed, however old that was. It
also kept its orders when it took a new term, and so could overrule those that another leader had saved meanwhile.

**Fix.** A leader confirms nothing without a majority, and forgets its orders with its term. The command waits for a
snapshot that is newer than the one in its first reply.

**Tests.** `Leader.OneThatIsCutOffConfirmsNoDrainAndUndoesNoLaterOrder`, and `tests/end_to_end/drain_test.py`.

**Cost.** An order that changes nothing now waits for one snapshot too. The reply has a new field, so the command needs
nodes of its own release.
