# Where an owner's memory goes

## The problem

At full size, traffic nodes [could not spare one of three](where-the-time-goes.md#the-fourth-run), and ingest nodes grew from 3 to 6 GB in a fault and kept it.
The cluster's age and the state that [counts each fix once](each-fix-once.md) had not been told apart.

**After a gap in the feed, a traffic node is now no larger than with 0.11.0, where it was a quarter larger. In calm the two are about level, so the aim of going far below it is missed.** None of this has run at full size.

## How it was measured

A real cluster of one node of each role had one region of 4 M segments and 270,000 drivers, which is the continent's ratio. Its ingest node was paused from second 180 to 215, which lost those probes, and its traffic node was killed at second 340.
The heap was sampled by call stack, with `mincore` for large arrays. Each program ran beside 0.11.0 on the same four cores, once. The map had layouts and no border, so a continent's owner has about 76 bytes a segment more.
Greater ages are from `kestrel_bench traffic` on an eighth of that, scaled up. It takes `--gap` and `--report-every` for this. 0.11.0 was not run at those ages.

| The least MiB in 15 s | 0.11.0, in the two runs | Before | Now |
|---|---|---|---|
| A traffic node in a fleet's first minute | 489; 504 | 653 | 646 |
| In calm, second 180 | 694; 669 | 679 | 648 |
| 55 s after the gap | 838; 854 | **1,042** | **767** |
| 115 s after it | 880; 893 | 833 | 756 |
| 95 s after its restart | 925; 897 | 823 | 831 |
| The ingest node, second 180 | 164; 132 | 196 | 106 |
| After the gap, second 330 | 232; 207 | 254 | 122 |
| At the end | 322; 377 | 319 | 190 |

A checkpoint adds up to 250 MiB for a second or two, with all three. In the last runs of "0.11.0" and "Now", the ingest node also owned the region for some seconds after the kill.
With the same map in 25 regions and no layouts, the two had 1,104 and 1,112 MiB in calm, and 1,381 and 1,367 after a gap.

| MiB in use | 0.11.0, second 180 | Before, second 180 | 55 s after a gap | After 80 minutes | Now, where it differs |
|---|---|---|---|---|---|
| Tracks, with their marks, presences and ledgers | 181 | 211 | 211 | About 200 | |
| `Rewind`s | | 36 | 290 | 35 | 80 after a gap |
| Drivers who have left | | Few | | 41 | 12 |
| Roads, gates and lessons | 99 | 99 | 133 | 259 | |
| The census's ticks | Few | Few | | 40 | |
| Arrivals, kept between rounds | | 11 | 11 | 12 | None |
| The last 48 snapshots, once there are as many | 22 | 22 | 22 | | 0.5 |
| Resident, but free | 120 | 27 | 26 | | 50 to 100 |

So **age is the larger part:** the bench went from 234 bytes a segment after 10 minutes to 296 after 80, and now from 219 to 275. Most of that is roads that have been driven once, as [in earlier releases](probe-costs.md#a-soak).
This release's own state is about 20 bytes a segment in calm and 30 after an hour. A gap added 65 more.

## A Rewind only for those who need one

After a gap in the whole feed, late fixes might come for every driver, and nearly never do. Each row but the first two lets a tenth of a shard's tracks, or 256, have a `Rewind` just in case.
The jams are those of `FixOrder.APlainJamShowsThoughItsFixesBeginToOvertakeInACrowdedFleet`, in which there is never room.

| Who else gets one | MiB of them after a gap | Jams that were late or missed, of 1,500 |
|---|---|---|
| Everyone, as before | 290 | 1 |
| Everyone, with the saved track packed | About 170, by count. Not built | |
| Any car that is slow or has lost 30 s, and any slow first fix | 130, as two in five cars stand at some light or kerb | Not run. It failed the older test of shuffled fixes, as a car's first fix may be fast |
| New drivers, and those whose fixes were lately overtaken | | 227 |
| And a fix that is 8 s less late than its driver's others, which would pass for a jump of its clock | | 5 |
| The same, but that fix counts as overtaking, so the next gap does not drop its `Rewind` | | 4 |
| And a held car's second gap in a row | | 4 |
| **And cars that have lost 50 to 900 s, in place of the last** (chosen) | **80** | **1** |

The one that is left is [an older bug](bugs/overtaking-fix-stays-a-jump.md). I had guessed that standing cars need a `Rewind` most. But one long leg tells their loss well enough, and what matters is a driver's first minute and the false jumps.

**What it costs.** Where a driver was refused one, its late fixes from a gap of up to 75 s are left out, as its track has already counted that way in one leg. The driver then has room for two to four minutes.
With no room at all, a second gap added 10.1 s to one test's queue, where it allows 10. In calm the speeds are the same: the bench's hash after 80 minutes is as before.
A fleet whose phones all send every 30 s also gains, from 6.6 kB a driver to 1.5.

## Giving memory back

An ingest node had 120 MiB in use throughout, while it grew to 319. The rest was free blocks, as each of the C library's arenas keeps the most that it has had, and large blocks went back only on traffic nodes.
`HeapKeeper` now does the same for both roles, and returns free pages every 20 s. It replaces the rule that did so for two minutes after growth, which a long backlog outlasts.
Returning 1.8 GB from one arena held its lock for 195 ms, and a call with nothing new to return took 5 ms.

The cache of probes stays at an eighth of the machine. In calm it holds 45 s, and a backlog fills it, so an ingest node with 2 M probes a second still grows by up to 2 GB while that lasts.
A lower cap would send each late region to the disk for all batches. jemalloc would return pages by itself, but is a new dependency under every role's budget, and was not tried.

## What the leader believes

The gauge adds the owned share of the map's file, 119 bytes a segment, to the process's own memory. That is right to within a sixth: in 25 s an owner touched 385 of the file's 464 MB, counted in huge pages.
The sum for a continent's owner is about 370 when young and 430 after an hour. The 260 that was quoted for 0.11.0 fits its own memory without the map, so much of the gap to "370 to 500" may have lain in the counting.
The gauge has one figure for all of a node's regions. Drivers are a fifth of it, so a region with twice the usual fleet is underrated by that much. Nothing was changed.

## The CPU

Both ran side by side under `perf` for 60 s. The node took 10.6% more than 0.11.0, so **most of the loss stays.**

| Part | Points of that |
|---|---|
| The kernel, mostly for pages that were returned and are touched again | 2.3 |
| The ledger and `Rewind`s | 1.5 |
| The meters, lessons and floor, which now take passes of part of a segment | About 2.5 |
| The allocator | 0.7 |
| Arrivals | 0.6 |
| `SilentPlaces`, which sorted and searched a list, and now has a bit for each segment | 0.2, from 1.7 |
| Functions of under 0.7 each | The rest |

So the 1.5 points that were won went on returning pages in calm. A probe in `bench/counts` takes 11,648 instructions, for 11,673.

## What is left

- While all ids are new, as in a fleet's first 75 s, every driver has a `Rewind` of 500 bytes. So has every driver of a feed whose fixes keep overtaking each other, of up to 2 kB.
- Gates that nobody has passed for half an hour could go, for perhaps 10 bytes a segment, but that changes verdicts. Lessons' crawls could lie apart, for 5.
- Ingest and query nodes still hold 48 snapshots, each with every place of the map. That is about 5.5 bytes for each of its segments.

`TrafficMemory.*` holds the budgets for a driver in calm, after a gap and after it has left, and for an undriven segment.
