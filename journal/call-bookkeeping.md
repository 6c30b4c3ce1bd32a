# A call's allocations and its leaves

## The problem

In a batch, a matching call with hints took 0.61 of 0.8.0's CPU against an aim of 0.35, and a route 0.52 against 0.5. The matching call with
distances, whose aim was 0.7, had gained only its [placing](placing-speed.md).

One thread decoded, answered and encoded batches of 8 matching calls, 64 trips or 21 routes, on the 20 M map with labels. The machine was a Zen 5 VM at load
averages of 25 to 80. Versions took turns in random order, every 8 to 40 batches, as two processes on one core or as switches in one process. Each figure is the
median ratio of times in one third of a run. A difference under 2% is noise.

## What was kept

| | Matching, hints | Trip | Route |
|---|---|---|---|
| Without the kept blocks, against with | 1.09, 1.12, 1.11 | 1.06, 1.06, 1.03 | 1.05, 1.04, 1.05 |
| Without the sweeps in registers, against with | 1.00, 1.00, 1.01 | 1.02, 1.02, 1.03 | 1.04, 1.02, 1.03 |
| With late ways, against without | 0.99, 0.98, 0.99 | 0.94, 0.91, 0.92 | 0.97, 0.98, 0.99 |
| **All three, against before** | 0.91, 0.93, 0.90 | 0.90, 0.91, 0.91 | 0.89, 0.95, 0.96 |

A matching call with distances and no hints took 0.97, 0.97 and 0.94. But for their `snapshot`, the replies were the same byte for byte in 16,000 matching
calls of either kind, 128,000 trips and 42,000 routes, with AVX-512. The property tests cover the other widths.

- **Kept blocks** (`cli/small_blocks.cc`). `malloc` had 10% of a hinted call. Requests were on arenas already, but protobuf 3.21 puts each hint's characters on the heap all
  the same, and a reused batch would lose its calls with their `oneof`. glibc caches seven blocks of a size, and only `GLIBC_TUNABLES` raises that. mimalloc was not timed
  again: it would also replace the large blocks' settings, on which [map switches](map-switch.md) rely. The price is up to 0.5 MB a thread, and that only
  sanitizers now notice a second `delete` of a small block.
- **Late ways** (`Fork::has_late_way`). Forks were made for turns in ascending order, which the tests' maps have and generated ones do not. So a leaf's 51 vertices had
  64 forks, and now have 53. Sorting the turns would have changed which of two equally fast routes is given. Customization sweeps the same forks, and was not timed.
- **Sweeps in registers** (`cells/leaf_sweeps.cc`) settle a target's leaf if it fits four vectors, which most do only with AVX-512. Further forks still need the
  scalar sweeps. Before late ways 99% of leaves had one, and this lost 2% on a trip. Now 31% have.

## What gained nothing

| In the fan | Matching, hints |
|---|---|
| Prefetching the target's refs of the common hubs; of the parting ones | 0.99, 1.03, 1.00; 1.00, 1.01, 1.00 |
| Bounding only those of its entering hubs that a group shares | 0.99, 1.01, 1.00 |
| Those three together | 0.98, 1.00, 1.00 |
| Loading tables 12 feet ahead and not 5; only once for each leaf | 1.02, 1.02, 0.99; 0.99, 1.01, 1.00 |
| Loading columns five groups ahead, and not all at once | 0.98, 1.01, 1.00 |
| Placing eight calls together, and not two | 1.00, 1.00, 1.00 |

| For distances | Matching, distances |
|---|---|
| Loading each leaf of the target's block whole, and not turn by turn | 1.02, 1.01, 1.03 |
| Loading all that block's cells; touching all its pages | 0.99, 1.02, 1.01; 1.00, 1.02, 1.03 |
| Prefetching in one short loop the segments' lengths; the groups' links; the hops' slots | 1.00, 1.00, 0.99; 1.01, 0.99, 1.00; 1.00, 1.02, 1.00 |
| Legs by forks, first cut into a part for each leaf (`experiments/leaf_passages.patch`), with the three kept changes, against before | 1.02, 0.99, 1.04 |
| Walking 40 of those parts at a time with their lengths prefetched, against all at once | 0.97, 0.96, 0.98 |

We had guessed that legs, a quarter of that call, wait for their longest walker. The patch walks 181 parts and 422 turns in 17 rounds, and is no
faster. Either way they read some 3,000 lines by our estimate, and at 17 ns each that is their 50 µs.

## The limits

Scaling the [batches' figures](batches.md) by these gains gives about 0.55 for the hinted call, 0.29 for a trip and 0.49 for a route. They were not measured again on an idle machine.
One run of `bench/calls` on the 2 M map, at the same time as 0.8.0 and at a load average of 80, gave 0.62, 0.46 and 0.53, and 0.90 with distances. Its
samples equalled Dijkstra's, also under closures.

- **With hints, 0.35 is missed.** It would be 35 µs. The search's floor in this layout is 21, it takes about 37, and all else takes about 19. So even a search at its floor gives 0.4.
  Its largest stalls are on prefetches and on lines already prefetched, which no order of loads changed.
- **With distances, 0.7 is missed,** at about 0.9 by the sum of the gains. It would be 135 µs, so 40 more must go. By the profile, legs take 25%, the tree in the target's block
  14%, and the trails between blocks 9%. Legs are near the floor of their lines. Lengths stored beside the leaves' matrices and tables would remove them, but would
  double those in every snapshot for all callers, and were not built.
