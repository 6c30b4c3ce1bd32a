# Each fix counts once

## The problem

Testers showed eight ways in which the order, the repeats or the batches of fixes changed speeds. Five places each guessed whether a fix was new: the track's latest gap, the matcher, the test for echoes, the marks and a limit of ten minutes on passages.
They looked at rounded or matched places, and remembered one gap.

## The design

`Shard::judge` now decides, before matching, with a [`FixLedger`](../src/traffic/match/fix_ledger.h) for each driver. That has the last place sent, the sequence and the gaps. A repeat goes no further.
A new fix that is late goes to the driver's [`Rewind`](../src/traffic/match/rewind.h) if that reaches it, and else to a spare track, as before.

| Question | Option | Verdict |
|---|---|---|
| Which fixes were heard? | A bit for each second | Not built. An hour takes 450 bytes for every driver |
| | A list of gaps (chosen) | Most drivers have one, the time before their first fix |
| Overtaken fixes | Hold a driver's fixes back until they are in order | Not built. Prompt fixes would wait, and a receipt would be covered before its batch had any effect |
| | Let the meters take long legs, and pass on what a spare track saw | Not built. It needs a rule for each meter |
| | Save the track before each gap, and follow again (chosen) | A driver with no gap pays only in its first 75 s |
| Places that round alike | Take spare bits from the time | Not built. There are three, so one pair in eight would still be equal |
| | A 17th byte with the coordinates' lowest bits (chosen) | One pair in 256 is equal, and nothing else had to change |
| Repeats that are over ten minutes old | Store drivers' hashes for an hour | Not built. The manual promises 12 minutes on disk |
| | Keep them in memory only (chosen) | After a takeover with no follower, such a repeat counts once more in the long averages |

## Wrong guesses

The test has three standing cars, whose fixes are each 0 to 60 s late.

| Step | Jams missed |
|---|---|
| Follow again only over gaps of more than 20 s | 7 of 150 |
| Also over shorter ones, as a fix that overtakes looks like a clock that jumps forward | 4 of 150 |
| Overtaken fixes no longer show a clock that was put back | 5 of 400 |
| No jump is believed while following again, and a gap is 18 s, which is less than the longest leg that reports a loss | 0 of 1,500 |

At first every repeated place left its time open for other places. That delayed noticing a clock that was put back into a time when its car was parked. Now only repeats that the matcher did not believe do so.

The 17th byte was also given to `MapTraffic`, which the tools and some tests use. Moving places by centimetres changed which jams are matched to a wrong road: of 1,142 at roundabouts and frontage roads, seed 78 was then missed and seed 920 no longer,
so four either way. Seed 78 is among those that the test runs. The tools do without the byte, so they do not show its gain for steady receivers.

## The cost

Callgrind, on the probes of `bench/counts`: 10,692 instructions a probe became 11,310, which is 5.8% more, and its simulated misses went from 73.9 to 86.4. That includes the dates of [old queues](old-queues.md).
All of that benchmark's drivers are in their first 75 s, so each has a `Rewind`, and it makes a summary every 5 s.
In the test's queues whose fixes are each 0 to 60 s late, following again took 77,000 more matches for about 129,000 fixes.

A stored probe takes 17 bytes for 16, and each part 8 more. A driver who has left takes about 130 bytes of its owner's memory for an hour, by the sizes of the types.
The memory of a `Rewind` was not counted, and [at full size it kept a cluster from recovering](bugs/lead-regions-take-turns-after-a-fault.md). [Both have since been cut](owners-memory.md).
A clock that is put back by 15 to 60 s, with no sequences, now mutes its driver for that long. It was noticed after 15 to 35 s.

The issue asked for fewer rules. The five guesses are gone, but the code has grown by some 400 lines, and spare tracks remain for backlogs.
