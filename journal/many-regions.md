# Wide borders, and a thousand regions

## The problem

Borders and the top overlay were redone in full for each snapshot. With 623 regions on 99 nodes, 0.8.0 took 22 to 30 s from a probe to an answer.
The aim was 10 s with 1,000 regions on 200 nodes, as processes on one machine.

## Borders

Each pair's path was unpacked alone, through a table of recent parts that missed the cache. Now all ways through a cell are split together, and an owner
remembers the lengths in unchanged cells. `kestrel_bench overlay --only customize` gave these ns a segment, in turn on an overloaded machine.

| Map | Before | Now, the first time | After a seal's changes |
|---|---|---|---|
| A continent of 12 M segments, three runs | 14, 28, 37 | 13, 13, 13 | 16, 16, 11 |
| Of 30 M, one run | 32 | 16 | 13 |
| Of 3 M in 1,021 regions | 554, 260, 1,405 | 198, 262, 411 | 93, 126, 270 |
| A grid of 3 M in regions with 324 to 660 entries | 3,321, 3,046, 3,107 | 2,910, 1,673, 1,403 | 2,037, 1,344, 1,309 |

By the profile at 30 M, that is 0.94 CPU s before and 0.39 now, so about 0.3 cores for 120 M. Remembering gains less than I had expected: half of the time
now goes on splitting, and the large cells always change. The floor is one scan of the top cut for each pair, which is roughly a tenth of today's time. Only
lengths that are fetched when a call needs them would go lower, for one more hop in each such call.

## The top overlay

It is now made of units, as a region is. So it shares unchanged cells with the last snapshot or another metric, and keeps its memory. **Under live traffic
on a continent that gains nothing,** as every border changes in every seal. It took 15 ms before and 28 now at 30 M, and 1.0 to 1.8 s and 1.1 to 1.9 s on the grid. The first
three snapshots take over twice as long, while they fault their memory in. With 1,021 regions the fourth took 17, 21 and 101 ms, against 73 to 107.

It is still made on every node. At 30 M it has 20 MB, and receiving, checking and passing that on would cost as much as making it.
Sharing would pay only for borders like the grid's. A node could instead make only the cells above its own regions, but then a distance
would need a call to a node under each other cell.

## Regions times nodes

| What grew | Now |
|---|---|
| Each node held, staged and reported every region, and the view listed all that | [Few teams](copies-by-demand.md) |
| The leader looked at every member for every region of a team | It looks at what each holds |
| Every ingest node copied and serialized the manifest for every node | They give its id, and one is asked for bytes that it has serialized once |
| Each region sent its census to every region within about 10 km, which can be a hundred | A place tells about 16 in a round. Unheard news can only make it older |
| The store looked up every blob of every kept manifest, every 2 s | Each blob about once |

`bench/many_nodes` ran 1,021 regions on 193 query, 4 traffic and 3 ingest nodes, on 32 idle cores with AVX2, with 100,000 drivers and 2,900 calls a second. Each row is **one run**
of 30 s, in the cluster's first minute. The first two times are the longest from the start of a round.

| | Committed, s | In use on a node, s | Longest from probe to answer, s | Query nodes' cores | Of that, staging |
|---|---|---|---|---|---|
| Before (7fdcaa9c) | 4.8 | 17.7 | The run timed out | 30.6 | 17.0 |
| After, with 8 copies | 2.0 | 4.6 | **9.5** | 8.5 | 2.5 |
| The same with the stores in memory | 0.8 | 3.3 | 8.2 | 8.0 | 2.6 |
| With 24 query nodes, on disk | 1.5 | 3.5 | 8.5 | 2.1 | 0.7 |

No call failed in the last three. They lacked the change to the store, and such a cluster now has 4 copies. The period and the lease make 6.5 s of the time.

The next limit is the store: each blob is a file with two syncs, which costs 1.2 s here, and a full history would have about 360,000 of them. A census also grows for 22 minutes.
Neither was run for that long.
