# `Place` on a split map

## The problem

A fix cost twice as much on a split map as on a whole one. In a profile of `bench/split_map` on a continent of 6 M segments, the threads of `Place` took 28% of the query nodes' samples.
Of theirs, 22% went to checking pages and 14% to the C library's allocator. A far fix went to a replica as a matrix from the point to itself. It was followed there twice and searched, and its hint was then read and written again by the node that had asked.

## Decisions

**A piece of a `Place` is a `Place`.** The node sorts the points by their regions' replicas, sends each set of replicas one call, places its own points meanwhile, and moves the placements into one reply.
The pieces borrow the call's points, so none is copied. The invariant is that the reply equals a whole map's under the same snapshot, byte for byte.

| Question | Chosen | Not chosen |
|---|---|---|
| The piece's method | The public `Place`, which 0.11.0 serves and the quick parser reads | A new method would need feature level 4, and a way round cuts of its own |
| The snapshot | A replica answers under its own. If that is another, the call falls back on hints, which hold under any | Naming the snapshot would make a call wait or fail while a replica is behind |
| Circles | A call with `Kestrel-Piece-Of` is not divided again | Without that, a test with a wrong view went round until its deadline |
| How many pieces | One for each set of replicas | One for each region would add calls, as a city spans several |

Below feature level 3 a replica may lack `Place`, so far points get hints by matrices, as those of other calls do.

**Both answers of a page check are kept.** Only "it is there" was, and only for a block. A far point so had all the pages round it looked at three times in a call, and as often again for its memory's place.
Within an era of the file, "not held" cannot change either, so that is now kept too, for blocks and for patches. Only "held but not yet there" is looked at again.
The next profile had three quarters of the quick check's samples on one load, as each block had a cache line of its own. `BlockSet` gives a line to 128 neighbouring blocks.

**Each group of 16 drivers is finished before the next is loaded,** and every driver starts with an empty graph of pieces. A driver beside the loaded regions was also measured against the map twice,
with misses that did not overlap, only to learn whether its road could be cut. The patch's mark now says so.

**With barriers, a `Place` places first and asks afterwards** whether a blocked point needs more roads. It used to follow each fix near the edge of the node's roads once for that question, and again for the reply.

## Results

These runs are `bench/split_map --share 0.005` on the 6 M map, which leaves little but `Place`: about 40,000 fixes a second over gRPC and HTTP/1.1, to three nodes of one core.
The figures are the serving threads and those of `Place` together, with the hop and the kernel. The versions took turns with seeds 1 to 3, at load averages of 26 to 44 on 32 cores.

| Version | µs a fix | p99, ms |
|---|---|---|
| 93cdafaa | 13.5, 13.0, 13.5 | 25.3, 12.5, 14.5 |
| 8b26348c, with the division switched off | 11.3, 10.2, 10.2 | 20.4, 14.5, 12.8 |
| 8b26348c | **7.4, 8.0, 7.7** | 10.7, 14.5, 9.9 |

A test shared the cores with the first run of the second row, and perhaps with the end of the run before it. So the division gains about 2.5 µs by itself. The step before it includes the new allocator, which is not this entry's work.
Through the library, one pair of runs gave 12.0 and 7.2 µs, and its median time rose from 4.4 to 5.9 ms. Times on that machine varied by as much between like runs.

| Change | Gain by itself | Measured by |
|---|---|---|
| Page checks | From 2,089 samples to between 413 and 579, of 9,490 for all of `Place` before | Profiles of 15 s. The division's fewer passes are in it |
| Placing once, with one closure on the map | The threads of `Place` went from 0.182, 0.172 and 0.180 cores to 0.166, 0.144 and 0.160 | The runs above, with the closure ordered as the 30 s began |
| An empty graph for each driver | 4.1%, 3.5% and 2.7% | `kestrel_bench platform` on the 4 M and 15 M maps and Porto, with the versions taking turns call by call |
| Loading both ends of a road's points, and no next roads | 3.5%, 2.9% and 2.1% | Likewise |
| Finishing each group at once | Nothing that could be told from the noise | `kestrel_bench placing`. It keeps no memory's text until the call's end |

## What failed

- **Drivers in a line.** Each step started one round of loads for each of five drivers and followed a sixth, so that misses would overlap with arithmetic. A fix took 3.55 and 3.46 µs, against 3.33 and 3.08,
  and loading took no less of the profile. The likely cause is that a prefetch holds up the core while its page is looked up. It is `experiments/placing_in_line.patch`.
- **Groups of 8 or 32 drivers** took 1.02 and 0.99 of the time of 16.
- **That a node maps its part of the map in small pages** was a wrong guess. Most of it is in huge ones.

## What was left alone

- **Allocation.** A fix still takes five blocks for its placement's messages and hint, and one for its previous hint. A reply is passed by value, so it cannot be on an arena.
  With the slabs, allocation is about 4% of the threads of `Place`.
- **Seals in bulk.** SipHash is under 1% of `Place`, and 1.2% of a matching call with `via`. Eight at once would need a SipHash of our own.
- **Far points of matching calls.** A run with about 40,000 matching calls had 326 batches in all, its rounds included. So they still get their hints by matrices.
- **The placing of matching calls is no faster,** but for the page checks. In process, hints take 3% of a call with `via`, and snapping the pickup and the drop-offs 4%.

## What stands in the way

The least is about 1.2 µs. In process a fix takes 3.1 to 3.3 with its messages, and 14,000 instructions on Porto. In a node's threads of `Place`, the filter has 25% of the samples, hints and snapping 14%, the kernel 14%,
cutting pieces 13%, and loading ahead, page checks and messages 7% each. The filter and the cutting must keep their results to the bit, as nodes of two releases follow one driver.
Pieces that are cut in the map's file would save the second. The serving threads take another 3 µs, to read the call, to pass it to its home and to send its pieces.

## Checks

`PlaceByRegion.*` follows random fleets on three nodes with closures, strays, trails and damaged hints. It compares each reply with a whole map's, and fails if a page is read unasked.
On real nodes with the 4 M map, one query node and the other roles ran 0.11.0. All three query nodes gave the same replies to 2,305 calls with 230,000 fixes, whose hints came from any of them, while nine places were closed.
