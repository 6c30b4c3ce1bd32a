# Slabs for the blocks of calls, and what else lies under all calls

## The problem

Under `bench/split_map`, `new`, `malloc` and `free` took 8% of the query nodes, and 11% to 13% once the search had become cheaper. No caller had over 0.6%: they were hints' strings, placements, copies of points, arenas' blocks and bodies.
The [kept blocks](call-bookkeeping.md#what-was-kept) did not help here. A `Place` or a batch frees more than a thread keeps, and often on another thread than the one that took them.
The C library then reads each block's cold neighbours, and the next body or arena pays for sorting the pieces. The limit is a few instructions and no miss for each block, or about 1%.

All figures are from four cores of a shared Xeon VM at load averages of 20 to 60. Two runs of one program differed by a tenth.
So variants ran *together*, as query nodes of one cluster on the same three cores, each with the whole 4 M map and an equal share of the platform's single calls. Batches were not dealt evenly, and are left out.

## Options

These are samples of the serving threads and of those for `Place`, over today's in the same run.

| Design | Allocation's share of those threads | Serving | `Place` |
|---|---|---|---|
| Kept blocks on the C library, as before | 9% to 10% | 1 | 1 |
| That, with the heap in huge pages | 10% | 1.00 | 0.89 |
| jemalloc 5.3 | 5.5% | 1.02, 1.02 | 0.86, 0.93 |
| jemalloc in huge pages | 5% | 1.03 | 0.88 |
| tcmalloc 2.10 | 8% | 1.00 | 0.88 |
| Kept blocks of up to 1 KiB in arrays, which threads pass on through a depot | 6.5% | 0.96 | 0.84 |
| Slabs for blocks of up to 1 KiB | 4.5% | 0.96 | 0.81 |
| **Slabs for blocks of up to 32 KiB** | **2% to 4%** | **0.90 to 0.96** | **0.75 to 0.89** |

Slabs gained nothing from huge pages or from prefetching the next block, so they have neither. The libraries had also [kept memory too long](served-call.md#allocators).
An arena for each reply was not built. Protobuf 3.21 puts a string's letters on the heap even then, and slabs serve all callers at once.

## The choice

`base/slabs.cc` keeps a bit for each free block, away from the block. A thread takes and gives back up to 64 with one atomic operation, and no block belongs to a thread, so freeing elsewhere costs nothing more.
The invariant is that a free block has exactly one bit. `slabs_test.cc` has threads free each other's blocks while slabs are released, and then counts the room. It also passes under TSan.

- **Only the loops of query nodes and of `kestrel load` take from slabs.** RocksDB calls `malloc_usable_size` on blocks from `new`. A traffic node's blocks live long, and its memory at full size could not be measured again.
- **So the kept blocks stay** for all other threads, and for when the slabs are full. Without them allocation went from 4.6% to 6.8% of a traffic node, and from 6.1% to 8.7% of an ingest node. The spare lists, which were for calls, are gone.
- **A node's slabs have at most 1/32 of its budget.** One that is free and was not used for 5 s goes back to the system, and can then serve another size. One block that lives on keeps its 64 KiB.
- The price is up to a quarter more room for a block. Under sanitizers, `new` does not use the slabs.

## What it gains

| `bench/split_map`, in turn: matching calls for a query core | Before | With slabs |
|---|---|---|
| 4 M segments, with the same tool | 1,519, 1,649, 1,684 | 1,680, 1,805, 1,720 |
| 6 M segments, with the tool changed too | 1,196, 1,241, 1,278 | 1,622, 1,499, 1,590 |

**The nodes' own gain is about 8%.** The second row flatters it, as the search there also took a fifth less, which slabs do not explain. The tool's calling threads took 0.7 of their CPU, and it shares a core with the other nodes.
Together, the serving threads took 0.93 through gRPC and 0.91 through HTTP/1.1, and those for `Place` 0.82 and 0.85. The library does not deal its calls evenly, so it was not timed. No sampled answer differed from Dijkstra's.
Callgrind sees little of this. Instructions moved by -4% to +2%, and the platform's call has 7% fewer misses.

## Compiling with a profile

**It gained 0% to 6%, and is not shipped** ([the patch](../experiments/compiled_with_profile.patch)). Twelve modules were trained on three query nodes that shared the 4 M map, with calls of every kind, `Place` and staging.

| Together, over the plain build | Serving | `Place` |
|---|---|---|
| The map that it was trained on | 0.97, 0.94, 1.01 | 0.98, 0.92, 1.02 |
| Another map and seed | Not dealt evenly | 1.00, 1.02 |

[An earlier trial](busy-threads.md#a-flat-profile) saw 7% over HTTP/1.1, with lighter calls. These mostly wait for memory. Neither way to ship a profile is worth that:

- Training in `scripts/build` adds 20 CPU minutes and a cluster's run. Each build would inline differently, with a compiler that has [miscompiled a coroutine](build-time.md#a-miscompiled-coroutine), so CI would not test what users run.
- A profile in the repository is 5.9 MB in 114 files, one for each unit. A new file regroups its folder's units, and each edit makes a function's counts stale.

## JSON and weighing

Bodies of the platform's calls in protobuf are too small to be [weighed](weighing-requests.md), and the walk does not show in their profile. With JSON, weighing took 0.5% and writing strings 0.7%. Both now pass over a hint eight letters at a time, and give the same results.

| ns for each point of a `Place` of 2,000, the best of 300, in three runs | Before | Now |
|---|---|---|
| Weighing JSON | 346, 346, 345 | 131, 132, 132 |
| Writing JSON | 983, 952, 956 | 714, 726, 789 |
| Reading protobuf, with the same check before that for UTF-8. Not kept | 96, 100, 96 | 102, 103, 104 |

## What stands in the way

These are shares of the three query nodes, with slabs.

| Part | Share | Why it stays |
|---|---|---|
| Sending | 8% | Over half of it wakes the receiver's idle core, which is dear in a virtual machine. Each reply and each hop is one `send`, and hardly any other is made |
| Waiting and receiving | 4% | Half of the reads and polls find nothing, but [saving the reads](trips-and-routes.md) gained only 1% to 3% for trips, and needs Asio's internals |
| Timers, `TCP_INFO` and page faults | About 1% | Zeroing pages took 7% only while the first labels were made |
| Protobuf | 7% | It waits for cold lines. About a third of the decoding is for calls that are then passed on, and routing them undecoded would save under 2% by our estimate |
| HTTP and gRPC | 6% | No function has over 0.3%, and all of nghttp2 has 0.8% |
| Copies | 2% | The largest has 0.2% |

On the 6 M map, three quarters of a node's map and of its other memory were in huge pages, and so was its code. Putting the heap there too changed nothing for matching calls.
