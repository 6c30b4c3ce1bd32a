# Matching calls near borders, and without labels

## The problem

Search was 39% of a busy node on a split map. Earlier work had tuned the call that lies within one region with lengths. Profiles of `bench/split_map` and `kestrel_bench platform` showed that
the worst gaps lay elsewhere. The machine was a Xeon VM with AVX-512 that others' builds kept busy.

| Share of a query node, with `--others` on 6 M segments and no labels | Before | After the first change |
|---|---|---|
| The lengths of labels that travel to another node | 6.3% | Under 1% |
| The ways to drop-offs | 8.7% | 9.5% |
| The call's own fan and its tree of paths | 5.3% | 5.9% |
| Trips | 6.7% | 6.8% |

| Share of a call in process, with lengths everywhere on 4 M segments in 25 regions | Before | After the second change |
|---|---|---|
| The call's own search by gates or hubs | 24% | 34% |
| The same by the cells and by trips, as when it crosses a border | 9% | 4% |
| Drop-offs by gates | 23% | 26% |
| Drop-offs by other means, as across a border | 10% | 2% |
| Making, folding and freeing the errands | 11% | 8% |

A label with lengths took a route to each of about 100 places on its region's border. One that another node asked for took about 2 ms of CPU, during which its thread served nothing else.

## The changes

1. **A label owes its lengths** (`query/regions/owed_lengths.h`). It travels with a mark for each place in place of the length. Paths are chosen by times alone, so the other node adds a mark as it
   would a length, and the sums tell which few lengths are due. A node of 0.11.0 needs to know nothing of this, and one that is asked for some lengths gives all.
   Far legs are sent before the call's own search, so a call mostly waits for other nodes once, where it waited once for each leg. What is held is searched with no messages.
   The tree of paths can end at a label, so far drivers are no longer a trip each.
2. **The usual drop-off has no matrices** (`query/matrix/drop_off.h`). All errands share one list of stops, and a pass keeps its arrivals in place. A call now allocates nothing for a driver or such a drop-off.
3. **The search by gates crosses borders** (`overlay/labels/near_leaves.h`). It numbers other regions' leaves after its own, and renumbers their links when a wave first needs them.
   So nothing more is stored, and its inner loops are as they were. It takes calls whose drivers lie in up to eight blocks of several regions.
4. **A fan climbs only as high as its limit needs.** A drop-off's fan has a horizon of its own, and looks further only if another way to pass the point could still win.
5. **A few near targets get a tree each** where a table was used, as for a pickup on a border road.

The invariant is that a pair's time and length equal those of its route on a node that holds everything. The overlay's property tests check the search across borders and `best_stop` against routes,
and those against Dijkstra. `Engine.AMatchingCallWithDropOffsAcrossNodesEqualsItsRoutes` does so across nodes.

## What each gained

Times move by a fifth within a minute there. So the variants' timed threads ran at once on one core, where like programs differ by about 1%. The replies' digests were the same in every variant.

| µs of `kestrel_bench platform`, with `via` | Before | With 1 and 2 | And with 3 and 4 |
|---|---|---|---|
| 4 M with lengths, the mean of six turns | 125.5 | 125.4 | 109.6 |
| 4 M, `--no-labels` | 291 | 269 | 226 |
| Porto in six regions, the mean of eight turns | 139 | 130 | 117 |

Change 2 gained nothing in the first row. It then still timed two far stops before it measured one, which we think took the gain back. Change 1 does not act in one process.

| All five, on another seed | Without | With |
|---|---|---|
| 6 M | 140, 117, 117 | 132, 106, 106 |
| Porto in six regions | 125, 122, 113 | 103, 98, 100 |
| 6 M, `--no-labels` | 308, 266, 261 | 249, 206, 205 |
| 4 M, with distances and no `via` | 61, 59, 58 | 57, 56, 54 |
| 4 M, with no distances | 41, 41, 43 | 41, 41, 43 |

| Change 5, with no labels | A table | Trees |
|---|---|---|
| 50 x 2; 50 x 5; 8 x 2, all near one pickup | 577; 821; 202 | 168; 343; 73 |
| 50 x 4 from all over the map | 3,235 | 11,784 |

Because of the last row, trees are used only within 3 km.

Then the same commit ran with and without all five, in turn, with the other gains of this release until then. The limit of blocks within one region was five in these runs, and is three again.

    bench/split_map c6.map --kestrel PROGRAM --seed SEED --share 0.5 --warm-up 40

| Seeds 2, 3 and 4 | Without | With |
|---|---|---|
| Matching calls for a query core | 1,240; 1,232; 1,276 | 1,449; 1,735; 1,759 |
| A single call's median, ms | 0.9; 0.9; 0.8 | 1.3; 0.7; 0.6 |
| Its p99 in the worst 10 s | 11.5; 10.2; 10.7 | 10.7; 4.7; 3.9 |
| A round's median | 178; 185; 176 | 143; 85; 88 |

None of 576 sampled answers differed from Dijkstra's. Nor did any of 445 on Porto where one of three query nodes was of 0.11.0, and 6,600 blocks crossed between them.

## What was dropped

| Tried | Result |
|---|---|
| Loading the first lines of all drop-offs' searches together, in five steps | Under 1% on 4 M, 6 M and Porto. With the neighbouring leaves' parts too, 1.1% on 15 M. It took 50 lines |
| Gates for drivers in up to five blocks of one region, and not three | 1% to 3% faster for the 50 nearest. But for drivers within 3 km it often gives up, which cost them 3% of instructions and 5% of misses |
| 12 or 20 blocks across borders, and not 8; twice the passes before giving up | Level |
| Renumbering a leaf's links as it is opened, and finding a border's leaf by a binary search | 2% slower, as both wait for memory |
| A drop-off's horizon with 1,000 m to spare, and not 500 | 1% slower |

## What stands in the way

With lengths, search is now about a fifth of a node at this load, and a call takes about 105 µs in process against the 21 of [its lines](near-search.md#the-limit). Its instructions with AVX2 fell by only 2%, to 608,000,
as `bench/counts` has one region. The first stage's 2% to 3% on plain calls and trips were not won back.

- **Passing gates** is a fifth of the call, and nearly half of that waits for a leaf that the same wave has opened. Several other orders of loads gained nothing, here and before.
  A search from both ends would halve a leg's area, but needs each leaf's times by entry too.
- **Each far leg is a piece of its own.** Calls sent 0.16 blocks each. One piece for each node would save an estimated 1% to 2% of a node, and needs a new message.
- **Without labels** a call takes twice as long. A drop-off is a fan and then a trip, since one search to all its stops cannot tell whether another stop ties.

## Wrong guesses

- That the hop is cheap, as its own code is. Its cost lay in a search that only hops make, which the profiles counted as search.
- That drop-offs wait for their first lines. Loading those together gained next to nothing.
