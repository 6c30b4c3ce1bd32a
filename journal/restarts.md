# Restarts of query nodes

## The problem

In [the third run](where-the-time-goes.md#the-third-run), a query node with 50 M of 120 M segments took 27 to 64 s to be ready after a restart, and 32 to 58 s after a power cut of all. The target is 10 s.
The planner did not know what a node had on its disk. It dealt a restarted node other regions, whose pages then came over the network, and before that it had made the node's teammates fetch and load what the node gave up.

## The invariant

**A node that comes back is given the regions that it had, and no other node loads anything because it has come back.** All of this is advice on where work goes. Every page is still checked against its hash before it can be read, so a wrong or copied record costs only time.

| Rule | Why |
|---|---|
| A node writes its regions and its team to the file `share`, and reports that until it serves again | After a power cut no leader knows them. A leader that saw the node go uses its own record, which also serves nodes of 0.11.0 |
| Until it has loaded them, it is given nothing else | Nodes come back one by one, and the first would be given the regions of all |
| Those that filled its gap let go once it serves, in whichever team they are | Third copies in other zones used to stay for ten minutes |
| A node of 2 M segments or more that is told to stop is awaited for a minute | Its teammates loaded a third of the map, only to drop it seconds later |

A region is left without a new copy only while two others have it, apart from each other in machine and zone. A second loss ends the wait at once, and so does a new node.
A node that is killed is not awaited, as nothing says that it will be back. **The cost of the wait is that a region has two replicas during a restart, where it had three.** A drain still keeps three.

| Option | Verdict |
|---|---|
| Work out the regions from the pages on the disk | Not built. With their margins, a node with 47% of a map had 84% of its pages, so it seems to have most regions |
| Keep the plan in the store | Not built. The leader plans before the store has opened, and a node with a new disk would not match |
| Deal by the nodes' names, so that each start gives the same | That is how a new team is dealt. It holds only until the first move |
| **Each node's own word** | Chosen |

## What moves

These are the real planner's results on nine simulated nodes in three zones, with 135 M segments in 30 regions. Each is the mean of two seeds. Two nodes can hold the map, and 15% of the calls are in one region.
*Fetched* counts the segments of regions that a node loads and did not have when it started. Three copies of the map are 405 M.

| Millions of segments, before → after | Loaded, 5% busy | Fetched, 5% busy | Loaded, 50% busy | Fetched, 50% busy |
|---|---|---|---|---|
| A rolling restart | 824 → 405 | 532 → 0 | 845 → 474 | 491 → 26 |
| A power cut of all | 647 → 405 | 197 → 0 | 664 → 437 | 188 → 4 |
| A zone loses power for 70 s | 354 → 270 | 219 → 135 | 227 → 148 | 87 → 3 |
| A zone is cut off for 70 s | 135 → 135 | 135 → 135 | 3 → 3 | 3 → 3 |
| Three nodes crash in turn, for 0, 15 and 30 s | 226 → 225 | 124 → 90 | 230 → 250 | 117 → 106 |

A minute after a zone came back in a lull, there were 3.53 copies of the map, and now there are 3.00. With a zone away in a lull, the others still make third copies, as they should.
With no zones, a power cut fetched 54 M where it had fetched 226. Nodes that came a second apart were put into other teams for a while.

## Wrong guesses

- **A node's record was first all that it had been given.** When a zone's nodes died 300 ms apart, the last were given the regions of the first, and came back for those too. Only regions that a node has loaded count now.
- **Each return gave a node new patience.** One that kept crashing would then never have been replaced. Its time now runs on from its first return.
- **Stand-ins that were over their limit shed regions as the owner came back,** and so dropped their own in place of the borrowed ones. They now wait until it has loaded.
