# An override can outlive its end while disks are full

Status: cannot be fixed, though such answers are marked. Found by a tester (a model) while testing 0.5.0.

**Seen.** In 5 of 6,754 looks during a run with a burst of probes and full disks, an override was still in answers over
20 s after its end.

**Cause.** An override ends only with a snapshot in which its regions are sealed anew. That waits for a majority of
disks with room, and it also waited for [owners that a burst keeps busy](override-late-while-owner-is-starved.md).

**Tried.** With one disk of three filling at a random moment, the leader's included, the end came within 10 s in 60
seeds of the simulation. So that alone is not the cause, and the run's own delay was not reproduced. With every disk
full it shows at once. Query nodes cannot end the override themselves: a snapshot does not hold the speeds beneath it,
and one snapshot would give two answers.

**Why it cannot be fixed there.** An id stands for one set of weights for ever, so the weights without the override need a new id. That id
must be on a majority of disks before an answer names it, or a power cut could give it to other weights. Disks that take no write cannot hold
it. Committing it ahead of time does not help: every later snapshot needs a higher id, so each would have to come with a twin for every end of
an override that lies ahead, sealed and stored in full. Room that is set aside would only put the case off: a node already keeps 256 MiB from
itself, any reserve is used up by enough ends, and a full disk that copies on write refuses even writes in place. What is left is to refuse calls, which is worse than a road that stays closed.

**The mark.** An answer for now is degraded if the seal of a region that it uses lacks an end, or a later start, that was due over 30 s ago. A query node tells that from the seals' ages, and not from its own calendar.
So is [any other change that the snapshot knows of](audit-departure-has-closure-first.md). A departure is not, as its slot goes by the override's times.

**Tests.** `OverrideEnd.AnswersAreMarkedWhileAnEndOrAStartIsOverdue`. `OverrideEnd.ComesOnTimeWithAMinorityOfDisksFull` passes. `ComesOnTimeWithEveryDiskFull` is expected to fail.
