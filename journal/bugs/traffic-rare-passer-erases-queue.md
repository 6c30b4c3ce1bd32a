# One probe that got by now and then erased a moving queue

Status: partly fixed, and the rest is shown to be impossible. What is left has no test, as such scenes are now [judged by real trips](../real-trips.md).
Found by a tester (a model) while trying
[the fix for slow queues](traffic-slow-queue-vanishes.md) with a taxi in a bus lane.

**How it showed.** A queue that cost every other car 272 s was answered as 68 to 130 s, and as 10 s in replays, when one
probe got by every 90 to 250 s.

**Cause.** Two overtakers set a car aside however far apart they came, and a line of such cars is a rank.

**Fix.** For a car that moves faster than a rank, overtakers that come over 80 s apart do not add up.

**Test.** `PlainJams.AQueueLastsThoughOneCarGetsByNowAndThen`.

**Impossible.** With a passer every 80 s or less, the road has no jam. Those are the very fixes of a kerb lane beside a free one.
`Twins.ACreepThatIsOftenPassedIsAKerbLaneAndNotAQueue` builds both worlds. No jam is the safer answer, as the fleet's own cars keep
finding a way past, and a fleet crowds kerb lanes far more than other traffic does. `PlainJams.AQueueThatOthersOftenGetByLasts` is
expected to fail.

**Cost.** A turning lane's queue [shows on the whole road](traffic-kerb-lane-jams-free-road.md) if probes seldom use the
other lane.

**Verdict.** What is left is proved impossible from fixes alone, by the two worlds above.
