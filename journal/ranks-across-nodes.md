# Ranks and shares across nodes

## The problem

[At full size](where-the-time-goes.md#faults), an overload of trips and rounds cost 20,400 single matching calls, and a second caller with a fifth of the shares cost the first 5,000.
[The door](one-door.md) and [the callers' shares](callers.md) had been tried only on one node that held the whole map.

It shows in 6 s on three query nodes of one core and thread each, with 2 M segments and `--max-segments 1000000`. The hot region then has one copy.
One tool sends 1,000 matching calls a second with distances, by `--via mixed --clients 30 --balanced --retries 2`. Another sends `--continent` through the library: as the *same* caller with `--matching 0`,
or whole as a *second* caller with a share of 1 against 4. Other programs ran on the same cores, and the second tool was up to 1 s late, so its calls came in heaps.

## The causes

| Cause | Remedy |
|---|---|
| **1.** Every piece of another node's call ran as soon as it was read. So the pieces of trips and batches passed matching calls, whose line on the hot node was 600 ms long. No piece named its caller. The far points of a matching call had the opposite fault, found by reading: they went as a batch of trips | A piece carries its call's rank and caller (`query/regions/origin.h`). Only those of small matching calls run at once. The others wait with the trips, but are not refused as they come |
| **2.** A loop that is behind works in slices of up to 15 ms. A call that is passed on waits out three, and is tried again after 80 ms | Slices are of at most 3 ms while a caller with a calm line has matching calls |
| **3.** A full line of batches refused the newest, to run others that were seconds old, and rounds and trips were alike after 200 ms | Once it has been full, rounds go first, and the newest first |
| **4.** A line that is not calm gives way to reading. So once the first caller's calls were being tried again, it gave its time to reading the flood, and never recovered. The flood's matching calls also had their pieces run at once | A line does not give way beside the flood of a smaller share. A greedy caller's pieces wait in its own line |

## Results

Each list has all runs of a comparison, whose two programs took turns. Those of the last table ran four times in a row on one cluster each. The two halves of remedy 4 were not timed apart.

| Before, and with 1 to 3 | Failed of 5,990 | Their p99, ms | Calls of rounds that failed, thousands | Batched trips answered, thousands |
|---|---|---|---|---|
| Same caller, scale 0.1: before | 0, 0, 0 | 30, 35, 34 | 4.0, 3.2, 4.0 of 10.5 | 98, 101, 94 |
| After | 0, 0, 0 | 14, 14, 14 | 0, 0, 0 | 82, 67, 117 |
| Same caller, scale 0.2: before | 53, 45, 78 | 268, 277, none | 13.5, 12.7, 12.9 of 21 | 139, 115, 114 |
| After | 0, 0, 0 | 17, 23, 22 | 0, 0, 0 | 94, 86, 97 |
| Second caller, scale 0.2: before | 2,025, 963, 2,167 | None | | |
| After | 0, 0, **1,685** | 119, 76, none | | |

On a busier machine, the same caller at 0.2 had lost 1,760 of 5,024 and 2,289 of 5,990 before. Single trips and routes lose about what they did: 18% to 21% at 0.2, against 18% to 23%.

| Remedy 2 by itself | Same caller at 0.2: p99, ms | Its trips that failed, % | Second caller: failed | Rounds that failed, thousands |
|---|---|---|---|---|
| With 1 | 38, 29, 34, 55 | 25, 23, 23, 26 | 668, 305, 956, 2,997 | 14.7, 13.6, 15.5, 14.1 |
| With 1 and 2 | 26, 37, 21, 27 | 30, 37, 26, 28 | 15, 245, 76, 33 | 7.4, 17.1, 12.7, 12.6 |

So 1 alone ends the same caller's failures, 2 costs some trips, and it is 3 that saves the rounds.

| Remedy 4 by itself, beside the second caller | Failed | p99, ms |
|---|---|---|
| With 1 to 3 | 0, 141, 316, 206 | 83, and then none |
| With all | 0, 0, 0, 0 | 80, 36, 68, 48 |

## Lower priorities did not help

We expected that rounds at a lower priority would shorten the tail. One node of three threads on three cores was kept full of batches, beside 3,000 single matching calls a second. Its threads' priorities were changed as it ran.

| Batches and staging at | Cores for which serving threads waited, four turns each |
|---|---|
| Nice 5, as shipped | 0.78, 0.32, 0.54, 0.37 |
| Nice 10 | 0.18, 0.16, 0.66, 0.22 |
| Nice 19 | 0.29, 0.13, 0.67, 0.17 |
| The idle class | 0.20, 0.19, 0.32, 0.35 |
| Nice 5 again, in a fairer order | 1.82, 0.46, 0.48, 0.42, 0.54, 0.54, 0.68, 0.38 |
| Nice 10, likewise | 1.45, 1.79, 0.48, 0.40, 0.52, 0.42, 0.36, 0.46 |

Other programs hid any gain here, so it was tried on the nine query machines of the second full-size run, for 40 s each at a fifth of the load. They were short of memory, and their hosts were busy.

| Large calls at | Matching p50; p99, ms | A round's batch, p50; p99 | Bare p99 | `Place` calls that failed |
|---|---|---|---|---|
| As shipped | 9.2; 87 | 183; 648 | 20 | 41 |
| Nice 12 | 9.1; 92 | 234; 814 | 19 | 365 |
| The idle class | 8.1; 83 | 301; 2,941 | 8.6 | 1,026 |

Matching calls gained nothing there, and rounds and `Place` starved, so **the priorities are unchanged.** A thread cannot leave the idle class without privileges, so it could not be given a least share either.
Not built: a limit on how many such threads run at once, which would leave some cores idle. It needs a quiet machine to judge.

## Not done

- **A round in 100 ms.** In the first full-size run a round at half load took 1.1 s of CPU on each node of eight cores, which is 140 ms with nothing else running. No order of threads gives that.
- In these overloads a round is answered, but late: after 1.6 to 1.8 s at the median at scale 0.2. Single trips keep the serving threads, and their share of the cores.
- Nothing was run again at full size, or with a zone lost. Calls whose callers have gone [are now withdrawn](passing-calls-on.md).
- Nodes of 0.10.0 neither send nor read a piece's rank, so during an upgrade their pieces run at once, as before.
