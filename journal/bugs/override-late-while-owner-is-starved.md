# On crowded cores an override took up to 16 s to show during a map switch

Status: partly fixed. Found by a tester (a model) while trying to break the fix for a new owner's priority. The promise is 10 s.

**Seen.** A cluster with 1 M segments, 80,000 drivers and one traffic thread had two cores, beside 12 busy loops. An override took at most 8.6 s before a switch, and
15.1 s in it. With 0.7.0 it took 9.3 and 16.1 s. Beside 4 loops and with half the drivers, it took at most 8.4 s. No call failed.

**Cause.** An override reached answers only in its region's next seal. That takes three jobs, after the three of a seal that is under way, and each
queues behind the matching of every region of both maps.

**Fix.** If a region's seal lacks a change of overrides for half a second, the leader asks its maker for a *reseal*: the last seal's traffic under the new
overrides. That is one job, on a thread that does no matching. It counts as no progress of the owner, and is dropped if it would take the region back.

**Measured,** with such a cluster and no switch, from a speed override or its removal to the first answer with it. The traffic node had one core, beside busy loops.

| Loops | Before | After |
|---|---|---|
| 12, on a machine with other work | 3.9 to 7.9 s, 8 changes | 3.8 to 9.5 s, 8 changes |
| 45 | 16.6 and 34.3 s | 4.9, 8.7, 9.5 and 15.1 s |

**What stays.** Exact answers need the region's border costs worked out anew, so one job is the least that will do, and it can be starved too. An owner that has made no
seal yet, or runs 0.7.0, cannot reseal.

**Tests.** `StarvedOwner.HoldsUpNoOverride` and `StarvedOwners.*` make each job wait 4 s, also on the ingest nodes. With 11 s the first has an expected failure.
`Workers.RunAnUrgentJobWhileEveryLiveThreadIsBusy` tests the thread.

**Cost.** A new call between nodes, `Reseal`. An owner keeps its last estimate, which is 3 bytes a segment and its lists of drivers, and copies it for each seal. A change
of overrides can cost a region one more seal, and a late seal that it overtakes is not used.

**In 0.11.1,** the leader asks the seal's maker even if that has just been dismissed. Before, a region that went back from an adopter to a slow owner had nobody to reseal it. A closure in another region and a speed file now cause a reseal too.
A reseal by a node that lacks the last draft was not tried. It would have to build the region's overlay first, which takes seconds on a large region, and the stored seal lacks the speeds beneath its overrides.
