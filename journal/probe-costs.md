# What a probe costs a traffic node

## The problem

At the mission's load a traffic node of 0.8.0 took 2.7 µs for a probe, and 330 bytes for each segment before any driver
came. Only matching ran on several threads, so one metro could not take a million probes a second. The targets were a
third of that CPU; 66 bytes a segment when idle; 12 GB for 60 M segments and 6 M drivers; and that metro on 8 cores.

## Results

Each is one run of `bench/probe_costs`, with the whole cluster and the simulator on four cores that other work used too.
The two releases ran at the same time for the CPU row. Memory is the traffic node's, without the map.

| | 0.8.0 | Now | Target |
|---|---|---|---|
| CPU for a probe after five minutes; 2 M segments, 584,000 drivers | 3.52 µs | 2.75 µs | A third: **missed** |
| Memory then | 1,783 MB | 1,735 MB | |
| Memory with no drivers, 2 M; 20 M | 672; 7,032 MB | 69; 528 MB | 4 GB at 60 M, where this would be 1.6 |
| Memory after 90 s of 500,000 drivers, 20 M | | 7,595 MB | 12 GB at 60 M with 6 M, where this would be near 30: **missed** |
| One metro of 2 M segments, 4 M drivers, one ingest node, 90 s | | All of 983,000 a second, on 1.6 cores, in a snapshot within 13.8 s | 10 s on 8 cores: not measured |

The CPU row was not measured at 20 M with 6 M drivers. With 500,000 there, a probe took 5.6 µs: where probes are thin but
everywhere, each round's work for each segment is still most of the cost.

## The profile and the roofline

A real node, on 2 M segments with 584,000 drivers, in its fifth minute, on a busy machine. The total was 4,100 ns a probe.
In its second minute it was 2,650: spells pile up for five minutes, so shorter runs flatter.

| Part, of the 40 hottest functions | ns |
|---|---|
| The search along roads, and the filter | 620 |
| Waiting for tracks, hypotheses and pieces | 310 |
| Surveying queues, and the model | 310 |
| The allocator | 250 |
| The census and its tables | 240 |
| Keeping and reviewing spells | 220 |
| Listing, sorting and encoding drivers for each seal | 220 |
| Ordinary speeds | 100 |

The other 1,800 ns lie in functions of under 90 ns each. No single change could give much.

A search has 2.1 parents, visits 4.5 pieces, makes 4.0 Kalman corrections and keeps 2.5 of them. 63% of drivers have one
hypothesis, and 86% at most three. A fix touches about 25 cache lines that no cache holds: 7 of its track, 8 of pieces, and
the rest of roads, gates, spells and queues. At 17 ns for an overlapped miss that is 0.4 µs, and the scalar search is
another 0.3 µs on an idle core. So matching alone has a floor of about 0.7 µs in this layout, if the two do not overlap, and
the target of 0.9 leaves almost nothing for estimating and sealing. It needs the search in lanes across drivers, and fewer
queues to survey: a metro of 2 M segments has 153,000 spells, 14,700 queues and 150,000 cells in each round.

## What was changed

Shares are of `kestrel_bench traffic` on that metro, in its fifth minute. They are steadier than times on a shared machine.

| Change | Before | After |
|---|---|---|
| The summary for a new owner is made on request, and queues read spells in place | Review 4.0%, lists 4.6% | 1.5%, and none |
| The census takes a round's sightings at once, newest seconds first | 2.8% | 0.8% |
| Arrivals are loaded ahead | 4.3% | 0.7% |
| A queue is pooled only if it or a neighbour is judged, in sweeps | 10.5% (first attempt) | 8.4% |
| Pools lie in flat arrays, and corridors are walked once, 32 queues in turns | 9.5% | 4% |
| Three hypotheses lie in the track, and loads start for 16 fixes at once | 10.8% | 5.8% |

- **Threads.** Zones and queues are shared out, and places, flow and jams take a batch side by side. Pools used to pass
  round corners in the order of the queues. Now each looks round exactly two, so any order gives the same bits. On five SUMO
  worlds that moved the judge's mean error by -0.05 to +0.2 s, and the share of jams shown not at all.
- **Memory.** Roads and gates are allocated in blocks of 64 segments, when one is first driven. Pieces and corridors, 90
  bytes a segment, are built at a region's first fix. That fix waits for them, at 0.3 CPU seconds for a million segments.
  A region with no fixes and no overrides also drops its overlay, which takes as long to build again.
- **Borders.** Three cars that stood across a border cost 90 s, where they cost 707 s inside a region, as neither owner had
  three. Counting a neighbour's cars as if on one's own road charged some lines twice, up to 1,053 s. Now each owner runs
  the whole jam logic on its rim, at least 250 m wide, and charges only its own segments. A summary drops the rim's marks.
  At first it dropped their spells too. Those cars then came back as later ones that stood ahead, and a restart lost the jam.
  A longer queue is still seen only in part, and ordinary speeds still pool within one region.
- **TSan** hides every race that has a frame of TBB, so one test runs the same loops on plain threads.

## Wrong guesses, and what was not built

| Idea | Result |
|---|---|
| Matching in order of place, for locality | 1,356 ns against 1,399 with 16 shards, and 1,474 with one |
| Huge pages for the whole heap | 1,336 ns against 1,246 |
| Giving large blocks back to the system at once | 1,433 MB against 1,735, but 2.97 µs against 2.75, in separate runs. Side by side, 1,401 against 1,706 and 2.72 against 2.57. Not adopted |
| Summing the second corner for each first one, with no stored sweep | Square in a queue's corners: 6.7% by itself |
| Estimating while the next batch is matched | Not built. It saves no CPU, and a seal waits for its estimate either way |
| Updating only zones with a new passage | Not built. At the mission's density nearly all have one, and the pass is 3%. It would pay for thin fleets |
| The search in lanes | Not built. It is a fifth of the work, and its branches differ from driver to driver |

With drivers everywhere, sparse state saves nothing: pieces, corridors, gates and roads are 170 bytes a segment. The overlay
that a seal needs for its few border costs is about 140 more. The memory target needs that overlay off the traffic nodes,
and pieces and corridors in the map file.

## Down the flat profile

With what they call, a real node's parts were: matching 41%, of which the search is 16; handing its results to places,
flow and jams 12%; estimating 23%; sealing 8%, of which the overlay is 6; checkpoints about 4%; and the network 4%.
Matching and estimating take 6,400 instructions a fix, and the search 1,540 of them. So a search that cost nothing would
leave 0.65 of 0.8.0's CPU. A third is out of reach of any change that keeps the present models.

Old and new ran at the same time on a busy machine. The node is one run of `bench/probe_costs`, on 2 M segments with
584,000 drivers, in its fourth minute. The rest is `kestrel_bench traffic` on 200,000 segments, with all variants
sharing one core, three or four times. That gives ratios to about 2% where times vary by 30%.

| All of the changes that were kept | Before | After |
|---|---|---|
| A node's CPU for a probe | 2.82 µs | 2.70 µs |
| Its memory | 1,794 MB | 1,754 MB |
| Matching, ns a fix | 1,197; 1,303; 1,360 | 1,134; 1,201; 1,249 |
| Estimating, ns a fix | 665; 724; 745 | 651; 706; 736 |

The hash of the speeds is as before, with AVX2 and with AVX-512. So is the whole score of the one SUMO world that was run.

| Change | Its own gain | Kept |
|---|---|---|
| A square is looked up once a batch; candidates are found by a table and ranked by counting; hypotheses take blocks of two sizes | 3 to 4% of matching, timed together | Yes |
| The hold meter is a hot path, without `std::lerp` | 1 to 3% of matching | Yes |
| Hot paths are compiled for AVX-512 too | 0 to 3% of matching, 2 to 7% of estimating | Yes |
| Large vectors lie outside the heap | The 2% of memory above | Yes |
| Drivers are sorted by speed, heading, error, hold and number of hypotheses | None at first: the search gained 5%, and tracks then missed the cache though they had been loaded ahead. Loading them twice left 1 to 4% of matching | No, as it changes the speeds: `drivers_by_kind.patch` |
| The pass over the roads in lanes, with 50,000 drivers on 2 M segments | 1 to 7% of estimating. With any column of bytes, g++ used few lanes or none, and the pass was up to 65% slower | No, for its length: `roads_in_lanes.patch` |
| Loading ahead in groups of 4, twice over, or by real loads | None | No |
| No vectors for straight-line code in the matcher | From 2% faster to 8% slower | No |

The wrong guess was that the matcher waits for branches that a driver's kind would predict. Its hottest lines follow the
filter's divisions and square roots, on whose results the next branch depends. Only searches of several drivers in step
would hide that. That was not built: by estimate it gains 6% of a node, for a second copy of the search.

## A tenth of a continent

One traffic node owned a connected map of 12 M segments with 800,000 drivers. There the work for each segment and each square
outweighs that for each probe. **Both targets are still missed.** On an idle machine of 32 cores, three runs of

    bench/probe_costs --map c12m.map --up '--query 1 --traffic 1 -- --threads 4' --simulate '--drivers 800000' --idle 2 --seconds 80 --timed 30

gave 2.88, 2.87 and 2.60 µs a probe, and 4,690, 4,732 and 4,634 MB. The three runs of b6951f7c between them, from before these changes,
had not ended after 135 s, and the cause was not traced. So the comparisons below are one run each on three busy cores, with two threads.
There the node went from 5,447 MB to 4,316, and from 0.74 cores to 0.68, before the last change to the roads.

### Where the memory is

By jemalloc's heap profile, and by `mincore` for the arrays outside the heap. The floors are estimates for the present models.

| Bytes a segment | Before | Now | Floor | What stands in the way |
|---|---|---|---|---|
| The overlay's costs | 92 | 40 | 0 | Only the border needs them. A query replica has the same, but only after the seal |
| Its layout | 33 | 33 | 0 | The same |
| Pieces | 53 | 53 | 35 | Each direction has its own, so that a step reads one cache line |
| Corridors | 38 | 30 | 12 | Side roads and lengths repeat the map |
| Gates | 36 | 36 | 24 | Narrower counts would change the verdicts |
| Roads | 32 | 32 | 24 | Lengths and speeds repeat the map |
| Lessons | 16 | 12 | 12 | |
| Zones, and copies of estimates | 19 | 18 | 10 | |
| Kept by the C library beyond what jemalloc keeps | 60 | 30 | 0 | About 30 arenas keep each round's large vectors |

A driver takes about 700 bytes, of which 400 are its track and 56 its presence. So 60 M segments with 6 M drivers would take 21 GB, where
they took 27, and the floor is about 10. Spells were only 31 MB after 80 s, and grow for five minutes. No week had been learned.
Pieces and corridors in the map file would take the same memory, under another name.

### The changes

Times are CPU seconds in 30 s, of the node's 22. The hash of the speeds in `kestrel_bench traffic` is as before.

| Change | Its own gain |
|---|---|
| Squares are found by row and column, a sample takes a tag in lanes, and ticks are summed in arrays | The ages took 4.9 s, and now 2.2 to 2.6 |
| Jams and large changes are searched for in lanes | 0.43 s to 0.08 |
| An owner keeps no matrices of cells up to 1,024 segments, and makes them again to measure a way | 620 MB, for 0.2 to 0.4 s more |
| The pieces' draft goes back to the system | About 400 MB |
| Links of 24 bytes, and lessons of 12 | 150 MB, for about 0.15 s more in surveys |
| A state that is far too large to save is measured at every tenth checkpoint | 0.5 s to a tenth of that |
| Four roads are estimated at once | 4,124 instructions a probe to 2,224 in `bench/counts`, but no time |
| Their speeds are published in a second loop | Estimating took 0.89 to 0.94 of matching's time, and now 0.80 to 0.82, in three runs each |

- The caches of 16 by 16 and 32 by 32 squares suited a metro, and a region of country roads outgrew them. The larger also forgot a square's
  last fix whenever one came from 93 km away, and so missed that cars were heard far apart. That is the only result that has changed.
- Summing a place's ticks grows for 22 minutes, which no run here reached. Its gain is unmeasured.
- The wrong guess was that the roads' time follows their instructions. One long loop waited for four divisions in a row, and for a spilled byte.
- As a template, the pass over the roads had silently lost its clones for AVX2. Keep a hot path a plain function.
- `Places::add` is now 5% of the node, nearly all in cache misses at the ends of each square's two lists.

## Memory for a continent

The [first whole run](continent-load.md#the-first-whole-run) failed because two zones' traffic nodes could not hold the map. The aim was 2.2 GB for the tenth above.
**A new node about meets that, and one that has run for a while does not.** The command is the one above, on four cores that other work used too.

| The node's memory, MB | c144d78d | Now |
|---|---|---|
| After 60 s, two runs each in turn | 4,796; 4,678 | 2,299; 2,259 |
| CPU for a probe in those runs, µs, on a very crowded machine | 3.60; 3.54 | 3.30; 4.10 |
| The same with both running at once | 4.62 | 4.17 |
| After 5.5 minutes, one run each | 5,004 | 2,750 |
| After 18 minutes, with one lesson learned | Not run | 3,470, and growing by about 30 a minute |

The long run lacked the last three changes below. Scaled from it, 60 M segments with 6 M drivers take about 16 GB after five minutes and 20 after 18, so **the target of 12 is missed**.
With no drivers they take 1.3 GB, where the target is 4.

| Bytes a segment | Before | Now | How |
|---|---|---|---|
| The overlay | 73 | 25 | `BorderKeeper` holds packed cells and each unit's entry-to-exit times, in place. It makes matrices again along the ways that it measures |
| Gates, roads, lessons and two indexes | 88 | 26 after 150 s, and 92 if all are driven | A block has a bit for each segment, and only the items that were edited |
| Pieces | 53 | 27 | 16 bytes each, counted from their group of 64 |
| Corridors | 30 | 17 | A link and its side roads take 16 bytes |
| Zones, and copies of estimates | 18 | 18 | |

That is 1.4 GB after 150 s. Tracks and presences are 0.45 GB, and the C library's free blocks 0.3 GB after five minutes and 0.55 after 17.
The rest is spells, surveys, the census and the week, which were not measured apart.

| Change, in order | Its own gain | Its CPU | The results |
|---|---|---|---|
| No overlay on owners | About 4,650 MB to 4,185 after 80 s | None seen | The same borders |
| State only for driven segments | 745 MB in `kestrel_bench traffic` | With the next: matching +6%, estimating -8% | Other bits, but the judge's mean errors are the same to 0.01 s |
| Packed links | 156 MB there. With the last, 4,185 MB to 3,209 | | The same hash |
| Large blocks go back to the system at once | 3,209 MB to 2,631 | +3%, in separate runs | |
| Packed pieces | 2,631 MB to about 2,200 | Matching +2% | See below |
| Sightings are filed by square many at a time | | Matching -10% | The same hash |
| No copy of a summary, ticks of 12 bytes, and a replay's queues are freed | Not measured by itself | | The same hash |
| A gate's block is loaded ahead | | -1% | The same hash |

The bench's variants shared one core at the same time, once each.

**Packed pieces round a place by 9 cm, and so change single verdicts.** In 18 pairs of the judge's runs on Porto and Malta, the mean error moved by -0.7% to +1.7%, and by +0.1% on average,
with a standard error of 0.13%. The share of jams shown in time rose by 0.2 points. Trails and `/match` keep exact pieces.
The rounding also [showed a false jam](../tests/traffic/devices_test.cc) that had been there all along. Devices that renewed their place once a minute jammed a motorway where they were first heard,
and a tie had always put them on the carriageway that the test did not read. A first place that is only repeated, with no speed, is now doubted for a minute.

### Wrong guesses, and what was left

- **Blocks of 64 segments were thought to be sparse.** After 80 s, 98% of them were in use, but only 15% of their segments, and after 150 s 25%. Nothing expires, so most of that gain goes in time if a fleet drives every street.
- Runs of 80 s hid a third of the memory.
- `malloc_trim` freed 170 and 300 MB, of which all and two thirds were back within 10 s.
- When its cores were crowded, the long run took 500 MB more in two minutes, nearly all of it free blocks. Two arenas in place of about 30 (`GLIBC_TUNABLES=glibc.malloc.arena_max=2`) gave 2,525 MB against 2,641,
  and 3.45 µs against 3.40, side by side. That was not adopted, as waits for their locks on many cores were not measured.
- Merging sightings in reused vectors gained nothing, and nor did loading a zone's squares ahead.
- Laying out a leaf from the map's turns at each seal would keep 24 bytes a segment of the map in memory, to save about 9. Not built.
- Borders from query replicas would save the last 25 bytes, but add a round of messages to every snapshot. Not built.
- Within 35 s the node touched 86% of the map's huge pages, so none are given up. The map is not in the figures above.

### CPU and seals against 0.8.0

Both releases ran at the same time on four crowded cores, once: `bench/freshness --map 2m.map --drivers 584000 --lead 150 --steady 150`.

| | 0.8.0 | Now | Target |
|---|---|---|---|
| Traffic nodes' cores | 0.679 | 0.462 | A third: **missed**, at 0.68 |
| Seals, MB a snapshot | 15.4 | 2.08 | A tenth: **missed**, at 0.135 |
| Their memory, MB | 2,415 | 1,360 | |

The profile is still flat: the search has 9% of a node, and no other function over 5%. [The floor](#down-the-flat-profile) stands. Nothing was tried for the seals:
fewer bytes need another format of the summary, or [rarer checkpoints](checkpoints.md).

## A second pass down the profile

With [followers](followers.md#making-them-cheaper), traffic nodes were the largest part of the mission's cores. The search had 19% of them, the shards' bookkeeping and loads 9%, the three meters 9%, and no other class over 5%.
All changes here keep the hash of the speeds. The times are `kestrel_bench traffic` on Porto with 47,000 drivers, from the third to the fifth minute. The variants shared one core of a very busy machine, so only the ratios count.

| Change, in order | Matching, ns a fix | Estimating |
|---|---|---|
| Before | 1,972; 1,898; 1,829 | 1,074; 993; 974 |
| The floor remembers the road beside each car until that is reported again, and sorts only what is new | 1,968 | 916 |
| Three stalls are gone in which a value was written in parts and read whole, and a shard keeps its lists' usual room | 1,939; 1,875 | 933; 883 |
| Roads with no evidence are presumed four in a row, with no list of them and no tables | 1,876 | 883 |
| The floor merges its reports in place, and far fixes are counted | 1,809 | 860 |

So matching gained 1% and estimating 12%. The wrong guess was that stalls of the store buffer mattered: they drew 3% of the samples, but were mostly waiting for earlier work.
The change to the roads shows only under a thin fleet. In `bench/counts` it took a probe from 11,476 instructions to 11,156, and all changes together from 11,546 to 11,167. **That is still 4% over the 10,695 of 0.9.0,** and the misses stay at 77.
[The floor](#down-the-flat-profile) stands: the search is a chain of divisions and unpredictable branches, and only lanes across drivers would shorten it.

### Page faults

They come from every block of over 1 MB, which goes back to the system when it is freed. At 20 M segments, 38% were copies of a region's speeds for its seal, about 30% summaries, 13% replies to reads, and 8% the floor's reports.
A seal with no overrides now makes three copies fewer, and the floor none. By those shares that is a fifth of the faults. On 2 M segments they fell from 2,506 a second to 1,941.
These ran at the same time, once, on one region of 3 M segments with 400,000 drivers.

| The allocator | µs a probe | Of which in the kernel | Faults a second | MB |
|---|---|---|---|---|
| As it is | 3.22 | 0.26 | 7,161 | 869 |
| One arena that keeps all blocks | 3.07 | 0.07 | 379 | 1,106 |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 3.11 | 0.16 | 2,770 | 893 |

So **all faults are worth 5% of the CPU, and cost 27% more memory to avoid.** Memory is what a continent's nodes lack, so the allocator stays. The last row is the best bargain, but a program cannot set it for itself.

A later run of that region, with 300,000 drivers, showed when they come: about 2,000 a second in most 5 s, 17,000 in one, and 41,000 as a half hour ended and the week was fitted, which also took 2.8 CPU seconds.
Nodes that were starting or copying had 20,000 to 50,000. So a count from a run's first minute, or across a half hour, says little about calm. Nothing was changed.

### When every driver jumps

A fleet that restarted with the same ids put 8 M drivers somewhere else. For each, two fixes in a row were searched for as widely as the matcher ever does, twice each, and in vain. [The owners fell minutes behind](followers.md#moves-and-a-node-that-is-behind).

| Option | Outcome |
|---|---|
| Give up on a fix that is further than speed and time allow | The search does that already. After a gap of 20 s, most of a town is within reach |
| A budget of pieces for each fix or second | A fleet that reports every minute needs wide searches too. Not built |
| **Count the wide searches that fail** | Once 16 more have failed than succeeded in one shard's step, its other far fixes start new tracks, as after a jump of their clock |

The rule depends only on the step, so a follower does the same. A car within 150 m of its last fix is never touched, so queues keep their cars. An honest driver who has gone further in such a step loses one leg.
With 150,000 drivers in Porto and a gap of 20 s, the next 20 s took a node 8.0 and 8.7 CPU seconds before, and 4.6 now. In calm they took 3.4 to 3.6.

### A soak

`kestrel_bench traffic --drivers 16000 --warm-up 7200` on Porto gave 271, 294, 309, 315 and 315 bytes a segment after 10, 30, 60, 90 and 120 minutes. **So the state is level once the fleet has driven all the roads that it uses.**
That leaves out the week, which [has its own bound](week-table.md), the allocator's holes, and drivers who come and go. A real owner with 30,000 drivers had 182 MB after 10 minutes, 199 after 30 and 211 after 44, and its follower 104 after 10 and 106 after 30.
That run was then spoilt by takeovers, as the machine starved it.

## A third pass

**A probe takes 10,692 instructions in `bench/counts`, for 11,149 before and 10,695 in 0.9.0.** The hash of the speeds is the same. Callgrind gave each part.

| Change | Instructions a probe |
|---|---|
| Undriven roads are presumed eight at once, and a round's speeds are copied in one piece | -235 |
| The search for large changes was meant to run in lanes, but its bytes could alias, so it did not | About -95 |
| A patch adds its evidence to a neighbour's with one product and one sum | -46 |
| An accuracy's code is found by halves. Ingest nodes pay that | -35 |
| Bits are counted in the hot path that adds a road, and not by a call to the compiler's library | -45 |

That is little time. With both builds sharing one core, three times, estimating took 550, 625 and 613 ns a fix, against 563, 656 and 639. Matching took 1,278, 1,514 and 1,331, against 1,274, 1,480 and 1,304, so the sum is level.
[The floor](#down-the-flat-profile) stands. The pass over undriven roads first ran in lanes only where no week was known, as g++ gives up on a flag that is not constant. `bench/counts` has no week, and would not have shown that.

**Page faults.** The program has its own `new`, so it can do what the C library's settings could not. A traffic node keeps freed blocks of 256 KiB or more for 20 s, up to a sixteenth of its memory, and hands them to any thread.
Both builds ran at once, three times, on one region of 3 M segments with 200,000 drivers and no follower. The new one has the changes above too.

| | a4623a82 | Now |
|---|---|---|
| µs a probe | 2.49; 2.56; 2.70 | 2.40; 2.46; 2.55 |
| Page faults a second | 3,382; 3,346; 3,465 | 1,933; 1,971; 1,937 |
| MB | 569; 582; 591 | 616; 608; 641 |

**So 4% of the CPU costs 7% of the memory.** The blocks therefore count as free when regions are placed, and go when the machine has little left.
By itself, in one such pair on 4 M segments and a crowded machine, keeping blocks took a probe from 3.80 to 3.40 µs, with 957 MB against 949. At 120 M segments a node had 18,000 faults a second in calm, where the run before had 100,000. That run also had fewer copies and a longer period.
