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
| It keeps its seat in its team meanwhile | [Its team took another's spare member](bugs/t-nodes-restart-regroups-teams-and-others-load.md), and both loaded regions |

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

On real processes, six nodes in three zones shared 6 M segments under 300 matching calls a second through the library, and four were restarted in turn. It was one run of each program.
The other nodes' holdings changed 34 times before, and never now. No call failed in either, and none of 135 sampled answers differed from Dijkstra's. A node was ready after 3.2 to 3.9 s, and now after 2.9 to 3.3.
Most of that is the wait to become a voter, which runs beside the loading and does not grow with the map.

## The phases

One node with four threads held all of 15 M segments, whose pages are 1.7 GB. It was killed and started again, so both programs gave it the same regions. The machine had a load of 30 to 40 on its 32 Zen 5 cores, and CPU times varied by a third.

| Seconds until ready, in three runs in turn | Before | Now |
|---|---|---|
| The pages are in the kernel's cache | 3.6, 3.8, 3.9 | 2.8, 2.2, 2.2 |
| They are on the disk, which read 1.2 to 1.8 GB a second | 4.5, 4.8, 5.6 | 3.2, 3.7, 3.0 |
| All nodes start at once, and the pages are on the disk | 8.2, 8.0, 7.0 | 7.1, 6.3, 5.8 |

In the last row the node now has its layouts before the ingest node has a snapshot, and then waits 1.5 s for its first lease.

| Phase | CPU seconds at 15 M | Threads | Seconds at 50 M on 8 such cores, by arithmetic |
|---|---|---|---|
| Starting, and opening the index | 0.16 | 1 | 0.3 |
| Listing the regions' pages | 0.13 | 1 | 0.4 |
| Checking the pages, of which there are 8 GB at full size | 0.6 | 3 | 0.9, **or 8 at 1 GB a second from the disk** |
| Layouts | 2.7 to 3.5 | All | 1.3 |
| The first customization | 1.2 to 1.5 | All | 0.6 |
| Reporting, and seeing that in a view | | | 0.4 |
| **All** | | | **About 4, or 11 from such a disk** |

| Change | What it gains by itself |
|---|---|
| The first staging has the node's regions. Its snapshot often came before the first view, so it had none, and they were then added on a quarter of the threads | 4.2 and 4.8 s became 2.4 and 2.1. At 50 M that race would cost about 6 s |
| A node that serves what it had is ready at once, with no 1.5 s of waiting for more regions | 1.5 s, by the code |
| Layouts are built while there is no snapshot | With all starting at once, 7.1, 7.7 and 6.2 s became 7.1, 6.3 and 5.8 |
| Pages are opened while there is no view | After a power cut, the reading runs beside the ingest nodes' start, which took 11 to 15 s at full size |
| The workers that open pages are woken once. Each run left a post, and each post cost a look through all the pages | Their CPU went from 0.79 and 0.60 s to 0.60 and 0.59. It had been 1.6 s in one run from the disk |
| A region's pages are listed once. They were listed for all of a node's regions at each change, and again for each one that it loaded | Each move of a region spares the second phase above, once or twice. That is by the code |

Each page is read once, and hashed twice: against the index, and in small pieces for the watch on damage. That takes 0.35 ns a byte, so checking less would gain under a second.

**Layouts are not kept in the folder.** They take about 200 ns a segment on all threads, or 25 ns on eight. Reading their 28 to 43 bytes from a disk of 1 GB a second would take longer.

**Stopping has no idle time to give.** The 10 s of `--stop-delay` are what the manual allows a balancer to notice in, and nodes ended 0.1 to 0.2 s after them. A large node no longer waits beyond that for others to load its regions.
Where the others have no room for them, it still serves for 40 s more, as it has their only replica.

## What stands in the way

- **The disk, when the kernel's cache is cold.** A node is ready only once it has read all its pages. Being ready sooner would make calls wait for the disk instead.
- **Copies for a downtown that moves.** The third run's 4.3 copies of the map were most likely those, as each is kept for 50 times as long as it took to load. That rule is unchanged, since a downtown that comes back within minutes must find its copies.
- **After a power cut of all, the ingest nodes.** See below.

## At full size

This is one run of nine query nodes in three zones, from before awaited nodes kept their seats.

| Event | Seconds until ready | Regions |
|---|---|---|
| Three restarts in turn, each after a stop of 10.6 to 10.8 s | 9.1 and 9.2 with a warm cache, and 11.2 with a cold one | Each got back exactly its own. The other nodes together loaded one |
| A power cut of all | 17.6 to 19.6 | All nine got back exactly their own |

After the power cut, all nine were ready within a second of each other, so they had waited for the cluster. The store served after 9 s, and the lead changed hands twice until 10 s. The logs do not show what took the other 9 s.
The second node to be restarted kept three regions until it ended. They had only two other holders, of which one had just come back and was probably still late with its snapshots.

## Wrong guesses

- **A node's record was first all that it had been given.** When a zone's nodes died 300 ms apart, the last were given the regions of the first, and came back for those too. Only regions that a node has loaded count now.
- **Each return gave a node new patience.** One that kept crashing would then never have been replaced. Its time now runs on from its first return.
- **Stand-ins that were over their limit shed regions as the owner came back,** and so dropped their own in place of the borrowed ones. They now wait until it has loaded.
