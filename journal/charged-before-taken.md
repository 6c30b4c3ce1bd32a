# Charging a query node's memory before it is taken

## The problem

[The first budget](one-budget.md) measured a node after each staging, and gave up labels if it was over. Metrics, claimed snapshots and waiting calls each had an allowance of their own, and those added up to more than the memory.
A node of the advised size was [killed](bugs/surge-node-of-advised-size-is-killed.md), and [a few departures failed its ordinary calls](bugs/surge-departures-starve-ordinary-calls.md).

The first case was run with the node's own account beside it. The node held 6 M segments in a cgroup of 2,457 MiB, on one core of a busy machine.

| MiB, in 0.11.0 | Own memory | Of that, labels | Metrics | Neither costs nor labels | The map's pages in memory, of 675 |
|---|---|---|---|---|---|
| Before the departures | 1,439 | 417 | 0 | 420 | 675 |
| 7 s into them | 2,324 | 417 | 738 | Not measured | 129 |
| 12 s into them | 1,974 | 5 | 752 | 486 | 390 |
| In the overload, 4 s before the kill | 2,367 | 0 | 715 | 718 | 72 |

So metrics came before the labels had gone, and never shrank as the rest grew. **The guess that a third of the pages is cold was wrong here:** with 58% of them in memory, the node had 13,000 major faults a second.

## The options

| Design | Verdict |
|---|---|
| Smaller fixed allowances | Not built. They must add up for the worst moment, so most memory would lie idle |
| A charge at every allocation | Not built. It misses what the C library keeps, and the rest grew by 300 MiB above |
| Measuring alone, but more often | Not built. Slots came at 100 MiB a second, and nothing could be refused |
| Labels before metrics | Not built. Labels can use all that is free, so an advised node would serve hardly any departures |
| **Charges for what can be refused or given up, over a measured base** | Chosen |

`MemoryBudget` has the rule, and knows nothing of maps. Its base is the held pages and all anonymous memory that nobody has been charged for, measured four times a second and round each staging. So scratch, holes in heaps and snapshots that calls pin all count, and take from the shares of the others.
Regions count for at least 120 bytes a segment from when they are ordered. The uses are answers, requests, metrics, claimed snapshots and labels, in that order.

- A refusal that only later uses stand in the way of is remembered as demand, and shrinks their shares. The stager then drops the least rewarding labels at once. They stay charged until their heaps have shrunk.
- Each use but labels has a floor, or a node that its regions fill would refuse every departure and large call for good. The floors are 3/16 of the limit in all, and come out of the map's pages on such a node.
- A floor is smaller than the largest lawful [request](bugs/idle-node-refuses-lawful-batch.md) or [answer](bugs/four-matrices-shut-out-large-answers.md) on a small node, so a holder that is nearly alone may overdraw.
- The random test found a fault in the first version. A share left out the floors of later uses, so it could not always be had, and labels would have been dropped in vain.
- Small calls are not charged, as threads would contend for the budget. Each thread's are bounded, and the base has them.

This replaces the plan of 340 bytes a segment, the overrun, the metrics' room, the cold third of the pages, and the shelf's limit in segments. The eighth and the half for metrics, and the 256 MiB for requests and answers, remain only as caps.

## The result

The node's own memory and its 675 MiB of pages fit the limit if the first is at most 1,782 MiB. It was sampled each second.

| Case | 0.11.0 | Two runs of the first version, and one of the last |
|---|---|---|
| Departures, `avoid` and an overload: most own memory, MiB | 2,447, and killed | 1,733; 1,752; 1,718 |
| The same: matching calls for now that failed in the overload | Most | None in any |
| Departures alone: most own memory, MiB | 2,120, by the tester | 1,724; 1,720; 1,734 |
| The same: major faults | 2,500 to 7,000 a second | None in any |
| The same: failed calls of 35,300 matching calls and 168,200 trips for now | 2% to 5%, and 16% to 30% | 0 and 557; 0 and 0; 0 and 0 |

Before the departures, labels had 540 to 580 MiB where they had 417, as the base is now measured and not assumed.

### A first version that was too careful

It counted 160 bytes for each held segment, kept a sixteenth free for requests, and had a slack of up to a 32nd. That suited the small node, but broke `peak-departure-matching-fails`, in which a node with the budget of 8 GiB holds 20 M segments and gets 200 matching calls a second that leave in ten minutes.
Its regions took 121 bytes a segment, so metrics got 1,370 MiB, and one slot needs about 1,750. Now at most 128 MiB is kept from metrics, the slack is half as large, and they get about 2,000.

| The departure is | Program | Failed in the worst 10 s, in one run each |
|---|---|---|
| 5 to 11 minutes before its slot's end | The first version | 18%, 13% |
| At a slot's start | The last | 0.1% |
| 3 to 5 minutes before its slot's end | The last | 59% |
| The same | 0.11.0, which went over its limit, to 5,200 MiB beside 3,000 of pages | 34% |

Near a slot's end such calls probably need the next slot too, and two slots of the whole map do not fit a node of that size. That is open.

## What it costs

- On the node of 6 M segments up to a fifth of the departures' trips are refused, as their slots do not all fit, and so are nearly all calls with `avoid` that come on top. Labels all go meanwhile, so an overload refuses more trips for now than it does without departures.
- On a node that its regions fill, as in a map switch on an advised node, metrics have a sixteenth of the memory, where they had an eighth. Kept metrics are dropped last, but they are dropped.
- There, a claimed snapshot of over a 32nd of the memory is not kept, so a call across nodes that outlasts its snapshot starts again.
- Labels came back 45 s after the base had fallen. That is [now 30 s](memory-for-labels.md#coming-back).

## What is left

- A snapshot that a running call pins cannot be taken away. It shows in the base, so all else gives way, but nothing ends the call.
- Nothing refuses regions or a map switch for lack of memory. The planner goes by `--max-segments`.
