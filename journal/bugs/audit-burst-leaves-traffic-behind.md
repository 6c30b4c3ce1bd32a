# After a burst of probes, a region stayed far behind

Status: partly fixed. Found by a tester (a model) in [the check of the promises](../audit.md#checking-the-promises-for-070), with the whole cluster on four cores.

**Seen.** With seed 2204, ages reached 37 s, 34 s after a burst of 5 M probes and with no fault. The check allows 30 s. With seed 2201 they reached 84 s,
and answers were degraded. There the region was adopted by an ingest node that was stopping, then by one that started again, and then by a third. The
ages were honest.

**Cause.** An owner with a backlog yielded to every other program, however far behind it was. On five idle cores such a burst was in a snapshot after
11.1 s with 0.5.0, 10.6 s with 0.6.0 and 10.9 s with 8703cd7. These are single runs on three cores, with two traffic nodes of one thread:

| Busy loops beside the cluster | 0 | 3 | 6 |
|---|---|---|---|
| Seconds until the last batch was in a snapshot | 13 | 38 | 92 |
| The traffic nodes' seconds of CPU | 16 | 17 | 15 |
| Seconds with the fix | 17 | 34 | 49 |

With seed 2201 the cores had no idle time in 102 of 120 seconds, and a map switch had the burst matched on two maps. No adopter overtook the owner, and the
first was chosen 5 s after it had begun to stop. With seed 2204 the check had frozen the simulator when it ordered the burst, so that came 19 s later than
its record says, and inside the time allowed for recovery.

**Fix.** A region that is 15 s behind yields no longer. An ingest node that is stopping adopts a region only if there is no other.

A tester (a model) then found that a new owner counted as 0 s behind until it had caught up once, so it went on yielding. With both traffic nodes restarted
in a burst, beside 16 busy loops on four cores, a batch waited 114 s, against 40 s with no restart. Beside 22 it waited 186 s. A new owner is now behind
from its start, and one run beside 16 gave 55 s. That includes the next map's owners in a switch.

**Still open.** Matching takes about 3 µs a probe, so on crowded cores a burst still leaves its region over 30 s behind. The promise is 120 s. No test shows
that, as it needs a shortage of real CPU.

**Tests.** `Workers.ABacklogYieldsToOtherProgramsOnlyUntilItIsOverdue`, `NewOwner.ThatHasNeverCaughtUpIsOverdueToo` and `Adopter.IsANodeThatIsStoppingOnlyIfThereIsNoOther`.

**Cost.** An overdue region shares cores equally with its node's punctual regions, and with any query node on its machine. What that does to calls, or to a map
switch under the mission load, was not measured. Ingest and traffic nodes have one more set of threads, which is mostly idle.

**Seen again** by a tester (a model) on 25952be, with five idle cores for the whole cluster and its load: `--seed 3206 --seconds 150 --calm 22
--faults burst:14,switch+burst:8,overload:14`. Answers were degraded from 23 to 40 s after a burst alone, and ages reached 91 s after one with
a switch of maps. That was no backlog. In a repeat the owners had matched the burst within 15 s, and the age still grew for a minute. The burst had come in the
feed's first minute, and [become its usual volume](traffic-first-minute-burst-becomes-usual.md).

**Bursts in switches.** A tester (a model) ran three bursts, each in a switch of maps, on four cores, and killed a traffic node in the third. That switch took 194 and 239 s, ages
reached 74 s, and overrides took over 10 s. The same round alone took 30 s. Between bursts the traffic nodes' CPU had grown tenfold, which was not profiled, and adopters then competed with
them. 0.7.0 was already slower in the second round. No fix was tried.
