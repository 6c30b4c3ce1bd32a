# A slow queue in which every car was a probe was taken for a taxi rank

Status: partly fixed. Found by a tester (a model) while trying
[the fix for slow queues](traffic-slow-queue-vanishes.md) with other gaps between cars.

**How it showed.** With a probe car every 9 m at 0.3 m/s, a motorway's delay of 495 s was answered as 20 to 144 s.

**Cause.** A slow single file of 15 or more probe cars was a rank on any road.

**Fix.** It is none on a motorway or a trunk road.

**Left.** Elsewhere it gives the very fixes of a rank that no probe passes, which
`Queues.ARankIsNoJamThoughNobodyPassesAndItsCarsAreAllNewToTheOwner` demands be no jam. A real queue nearly always has
other cars between its probes.

**Test.** `PlainJams.ASlowQueueInWhichEveryCarIsAProbeLasts`, which has the expected failure too.

**Cost.** A rank on a trunk road that no probe passes shows as a jam.
