# Regions went on taking turns long after a zone came back

Status: fixed in part. At full size the cluster recovered within 70 s of a zone's return. Since then, [a gap has come to cost no more than with 0.11.0](../owners-memory.md), which has not run at full size. Found by the run at full size, before 0.11.1 was released.

**Seen.** One zone of three was cut off for 100 s, with 120 M segments and 8 M drivers. Five minutes after it came back, regions still took turns and pushes were refused on and off.
Each traffic node had 460 bytes for each of its segments, where 0.11.0 had 260.

**Cause.** Every driver has a [`Rewind`](../each-fix-once.md) for 75 s after a fleet starts, and again after a gap in the whole feed, such as refused pushes leave. Each took 2.2 kB, or more with its saved track, beside about 4 kB for all else.
The memory did not come back when they ended. Their blocks lay among others that last, and the heap's free pages were returned only when a region went.
The gauge counts the whole process, so the leader took all that for the cost of a segment and gave each node fewer regions. That led to more refused pushes, and so to more gaps.

**Fix.**

1. A `FixLog` keeps a driver's fixes and reports exactly, as differences. They took 48 and 16 bytes each, and now take about 15 together.
2. Each shard's `Rewinds` have their own pool, which is replaced once half of them have ended. A backlog's queues are freed at the next small step, and not at the next sweep.
3. For two minutes after the process has grown by a tenth, its free pages are returned every 15 s.

These are bytes for each segment in `kestrel_bench traffic`, on 4 M segments with 270,000 drivers, after free pages are returned. The gap is from second 100 to 130. The hashes of the speeds are equal in each row.

| | Before | With 1 | With 1 and 2 |
|---|---|---|---|
| Second 70 of a fleet's start | 313 | 223 | 223 |
| Calm, second 230 | 282 | 250 | 234 |
| 70 s after the gap | 392 | 298 | 306 |
| 100 s after the gap | 381 | 293 | 246 |

These are a real traffic node's MiB under the same load, from one run each. They swing by about 70 within a round. Since 0.11.0, a node also keeps up to a sixteenth in large blocks, which the gauge leaves out.

| | 0.11.0 | Before | With 1 | With all |
|---|---|---|---|---|
| Second 60 of a fleet's start | 1,030 | 1,624 | 1,209 | 1,254 |
| Calm, second 120 | 1,124 | 1,702 | 1,392 | 1,217 |
| 90 s after the feed was held up for 30 s | 1,370 | 2,000 | 1,560 | 1,409 |
| 36 s after a restart from checkpoints | 1,470 | 1,570 | 1,533 | 1,341 |

**Tests.** `Rewind.AGapInTheWholeFeedCostsUnder800BytesADriver` (600 bytes of state, where it was 1,500), `Rewinds.*`, `FixLog.*` and `SettledGauge.HasWhatAFaultNeededReleasedOnceItIsFreeAndNothingInCalm`.
The old and new code were also compared once on 400 random queues with late, lost and repeated fixes and with copies. Their checkpoints were equal at every estimate.

**Cost.** A probe in `bench/counts`, where every driver has a `Rewind`, takes 11,673 instructions for about 11,400. A late fix now unpacks and packs its driver's log.

**Wrong guesses.** A restart from checkpoints gives drivers no `Rewind`, as its replay leaves no gap. Returning free pages was not enough: of 357 MB that were free after the first fix, only 165 were in whole pages.

**What is left.** For 75 s after a gap, an owner still needs about 30% more than in calm. Nearly half of that is the saved track, of 432 bytes.
[A later fix](../owners-memory.md) gives most drivers no `Rewind`, and replaces the third step above and its test.
