# A query node that was started at the URL of a cut-off one left two snapshots in service

Status: fixed, but for a clone of a running node whose disk has no serial number or keeps it. Found by a tester (a model) while testing 0.5.0.

**How it showed.** The only query node was cut off, its address was moved, and a new one started there. The new one
moved on, while the old one went on renewing its own lease.

**Cause.** A node spoke for every earlier run at its URL, as if those had ended.

**Fix.** A query node speaks for its own run alone. It can prove that an earlier one has ended if it holds something
that only one process can: the lock on the same data folder, or the same port of the same network on the same boot. An
ordinary restart is therefore as quick as before.

Having a voter ask itself for grants by way of its URL was weighed and dropped. An address that is live on both sides of
a cut would pass that check.

**Cost.** If every query voter is killed and all come back on other machines or boots with empty folders, snapshots now
[wait for an operator](service-every-voter-lost.md), even at the old URLs. Query nodes keep a file `node.lock` in their
data folder. The marks make notes larger: a simulated query node of 50 sends and gets 29 kB a second, against 19 kB. A
clone of a running node's whole disk, started at the same URL, still passes for a restart.

Voters that 0.5.0 named have no such marks. They count as ended, so an upgrade must stop every node first.

**Tests.** `ServiceStory.NewNodesAtTheUrlsOfVotersThatAreCutOffDoNotSpeakForThem` and `tests/snapshot/process_test.cc`.

## Since 0.11.1, most clones are told

The argument below assumes that a clone has all that the original has. But a volume that is made from a snapshot has another serial number, so the claim on the folder now includes that. Such a clone proves nothing of the original, whose seat is waited out.
The machine's hardware id was weighed too. Only root can read it, and it changes when a disk is merely moved. `EndOfAVoter.IsProvedAfterABootOnlyOnTheSameDisk` tests it with a made-up sysfs, and has the expected failure for what stays. No real clone was tried.

The cost is that snapshots wait up to 90 s if every voting query node is killed and comes back on a restored volume, or is killed under 0.11.0 and comes back upgraded after a reboot.

## Why a clone with the same serial number cannot be told

Compare two runs. In one, the only query voter loses power, and starts again from its disk. In the other it is cut off, and a clone of that disk starts at its URL.
The new process has the same files in both, and every node on its side gets the same messages.

In the first, fresh answers are promised within 20 s. In the second, the old node may give leases for the [60 s of its seat](../expiring-seats.md), so no newer snapshot may
serve for that long. No rule does both, and the one chosen serves the power cut. Seats of under 20 s would allow both, but would refuse plain calls that soon after the ingest
majority is lost, where 0.9.0 promises a minute.

`members forget` is the operator's word that silent voters have stopped. Nodes that run beyond a cut send just as little, so nothing can check that word.
