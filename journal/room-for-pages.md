# Room for the map's pages

The rule here has been replaced by [a measured budget](one-budget.md).

## The problem

In the second run at 120 M segments, query nodes of 31 GB held 12 to 16 regions each, and grew to 21 to 24 GB of their own. Each needed 5 GB of the 14 GB map for its regions, but had fetched 12.
Those pages were evicted, and serving threads took 60,000 to 166,000 major faults a second.

The budget allowed that much. Labels could have all memory but 340 bytes a held segment, of which 150 were for pages. With about 52 M segments held, that kept 7.8 GB for pages and gave labels 15.
Labels alone need only 6 GB there, so the rest used to stay free by luck. [Lengths](block-lengths.md) can now take it.

## Options

| Design | Verdict |
|---|---|
| More bytes for each of `--max-segments` | Nodes that hold a whole map would lose capacity and labels, though they read no other pages |
| Count the pages that have been fetched | Fetching is not reading, as a whole store opens every page. The budget would also move with each sweep |
| Keep room for the whole map | A node of 16 GiB could have no labels on a continent, where [such nodes have run](continent-load.md#the-whole-load) |
| **Keep room for the whole map, up to half of the memory** | Chosen. Nothing changes for a node that holds the whole map |

Lengths give way first, and then labels. Copies need not: a node at its limit takes 190 of 400 bytes a segment for them, which is under half.

| Memory, and segments held of 120 M | For labels and lengths before, GB | Now | Own memory as planned, before | Now |
|---|---|---|---|---|
| 31 GiB, 52 M | 15.6 | 6.8 | 25.5 | 16.6 |
| 16 GiB, 20 M | 10.4 | 4.8 | 14.2 | 8.6 |

## The nearest measurement

The nine nodes were restarted without this change, but with `--max-segments 56000000`, which plans about 16 GB of their own. One to three minutes later, at a fifth of the load, they had **15.4 to 22.4 GB,
and 1,000 to 9,800 major faults a second each.** An earlier step at that load, with no flag, had 200 to 1,800. At the end no region lacked memory for labels. In an overload, a node went from 20.2 to 27.5 GB within a minute, and back after it.

**So the budget was wrong, but is not the whole cause, and this change alone is unlikely to end the faults.** Up to 7 GB is not accounted for, and more in an overload. Three suspects are unchecked:

- The shelf keeps snapshots that long calls have claimed, with costs for up to `--max-segments` further segments. The labels' budget does not count them.
- A running call pins its snapshot's labels and lengths, of which the budget counts two copies.
- Queued batches, and memory that the heaps keep after a region has gone.

An evicted page also comes back 4 KiB at a time. The next step is to measure memory by its owner, and then to let labels follow the process's real size.

## What is not measured

**The table is arithmetic, and only a unit test has run this rule.** That fewer labels and lengths cost less than the faults did is expected, not shown, and the half is a judgement.

- The eighth of memory for other metrics is outside this sum, as before. So is the process's fixed memory.
- Stored layouts turn some of a held segment's 190 bytes into pages. The run's map had none.
- The planner still takes 70% of `--max-segments` to leave room for labels. On a map that is much larger than a node, all held regions now have labels only up to 64%.

## The planner is unchanged

It made 150 changes in 6 minutes, and 13 copies of the hot region, since in a busy team every member below the mean helps. A rule against helpers with no idle cores was considered and not built.
The only signal is a process's CPU against its threads. In the collapse that was 82 of 120 cores, as the tunnel, stolen time and faults took more, so a limit near full would not have held.
And a node with fewer threads than cores can pass such a limit while it has cores to spare. Nodes would have to report how long their threads wait for a core.
