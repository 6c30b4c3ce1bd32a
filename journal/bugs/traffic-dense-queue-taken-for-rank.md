# A slow queue in which every car was a probe was taken for a taxi rank

Status: fixed. Found by a tester (a model) while trying
[the fix for slow queues](traffic-slow-queue-vanishes.md) with other gaps between cars.

**How it showed.** With a probe car every 9 m at 0.3 m/s, a motorway's delay of 495 s was answered as 20 to 144 s.

**Cause.** A slow single file of 15 or more probe cars was a rank on any road.

**Fix.** It is none on a motorway or a trunk road. Elsewhere, a jam that has lasted a minute does not turn into a rank by growing,
while all of its cars drove in and nobody gets past any. A real queue shows long before it has 15 cars.

**Failed attempts.** These are false answers at SUMO's ranks on Malta, seeds 9101 and 9102. They were 3.9% before, and 3.8% with the fix.

| A dense file that nobody passes is a jam | False |
|---|---|
| Always | 5.3% |
| If the last estimate had a jam there, however briefly | 4.9% |

**Test.** `PlainJams.ASlowQueueInWhichEveryCarIsAProbeLasts`.

**Cost.** A rank that no probe passes shows as a jam, if it is on a trunk road or was seen to form. Those are
[the fixes of a real queue](traffic-kerb-stops-show-as-standstill.md). A dense queue that somebody gets past is still a rank.
