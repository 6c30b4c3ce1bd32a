# An owner that sends heartbeats but cannot be called stalls its regions

Status: fixed. Found by a tester (a model), with real processes. It came with [patience for slow nodes](../slow-is-not-dead.md), and was in no release.

**Seen.** A firewall dropped what was sent to a traffic node's port. If it was the only one, an acknowledged batch was in no snapshot after 135 s, and with three its regions stood still for 42 to 50 s. 0.11.0 took 28 and 14 s.

**Cause.** A new owner waited 30 s for a copy from any node in the view, and only the source could end that wait. The leader dismissed an adopter after 25 s, and the next began another 30 s. The leader also took the owner's time-outs for a sign that it was busy.

**Fix.** A new owner that waits for a copy, and a leader whose owner is late, send that node a request which it refuses without any work. A node that does not answer in 3 s is out of reach, and gets no patience. The requests are of existing methods, so older nodes answer them too.
The case now takes 31 and 15 s. With all nodes on one machine it takes 36 s, and 66 s without the leader's check.

The new calls changed the simulation's random draws, and one seed then showed a busy source whose queue of copies took over 30 s. So a new owner now waits 45 s for a source that is in reach and matching.

**Test.** `BusyMachines.AreNotWaitedForIfTheySendHeartbeatsButCannotBeCalled`, `BusyMachines.AreRelievedByIngestNodesInTimeIfNoneCanBeCalled` and `MachinesOutOfReach.*`. Without the fix, their batches wait 41 s and over 150 s. The last waits 61 s with the new owner's check alone.

**Cost.** Each waiting region makes one small call a second. A node whose loop stands still for 3 s loses its copy, and the region starts from a checkpoint. A link that drops only large packets may pass the check, which was not tried.
