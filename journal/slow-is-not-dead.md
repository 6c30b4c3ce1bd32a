# A slow node is not a dead one

## The problem

At a platform's size, [a rolling restart refused 22% of the pushes](where-the-time-goes.md#its-faults), and at an eighth of it [a batch waited 221 s](bugs/brink-rolling-restart-refuses-pushes.md).
Every remedy for a dead owner was also applied to a late one. Each cost the same cores more work, which made more owners late.

**The invariant.** No remedy adds work to a machine that is merely busy, or throws away work that is getting on.

## What broke it, and what holds now

| Before | Now |
|---|---|
| A new owner waited 1.5 s for a copy if the last seal was 10 s old, and then began from a checkpoint | It waits 45 s for any node that [can be called](bugs/t-move-unreachable-owner-stalls-regions.md). The source refuses after a second if it has finished no matching for 7 s |
| That copy queued behind the source's other regions, for 4 to 6 s | It has the threads of starting owners |
| The leader dropped a former owner whose seal timed out. An owner ended 25 s after its last request, although the leader does not ask again while it waits | A time-out drops nobody. An owner stays while it works on a request or a copy |
| All regions of a stopping or stalled node moved at once | A node starts about 500,000 segments for each thread at a time, and none while it is 5 s behind. Regions of a dead or stuck node still move at once |
| A region that had never caught up had the age zero, so a burst was moved for the sake of balance, and begun again | It is as old as its owner's work on it, and it stays |
| Ingest nodes adopted after 12 to 20 s, on the same cores | One beside a traffic node waits 45 s, or 80 s while any owner seals. A failure other than a time-out ends that wait |
| A stopping node's regions filled the others to 90% of their memory. The rest went to the ingest node beside it, which had just got its memory | They fill 77%. The rest wait 15 s for the node, and so does [the memory that it had used](bugs/t-move-lost-traffic-nodes-delay-closures.md) |
| A restarted node got one region at a time, each by way of a follower's copy at the lowest priority | It takes those that others are still restoring at once, and the rest as their owner, while it has under 70% of the busiest node's segments |
| One that was back within 1.5 s kept its regions, but was judged by its last life, and lost them as stalled 9 s later | Its owners count as new, if it had said that it was stopping |
| It was ready with no region | It is ready once it has 70% of an even share and no region is 30 s behind, or after 100 s |
| In calm, a region left a node for one with 70% of its load | That is 50% if their sizes are alike and the first has not been behind |
| Any late seal or change of owner took the period from 15 s to 5 s, which tripled the seals just when cores were short | The longer period stays while seals take over 5 s, each node has advanced in 20 s, and each region in 45 s |
| The usual feed was refused 30 s after a region was full | It is taken while the backlog is at most 75 s of work, has not grown by a quarter, and is being sealed |

## Measured

These are single runs of an eighth of a platform, on three machines of one core and 4 GiB whose hosts take 30% of their time. The computer was shared, at a load of 50 to 115 on 32 cores.
Traffic nodes take half of each core and ingest nodes a sixth, so almost nothing is spare.

| A rolling restart | Before | Pacing, patience and a first gate | All but the longer period | With that too |
|---|---|---|---|---|
| A batch's longest wait | Over 192 s | 113 s | 75 s, and under 40 s until the last node was ready | 71 s |
| Pushes refused | 21% | 9% | None | None |
| Copies given up; adoptions | 17; 7 | 0; 6 | 0; 0 | 0; 3 |
| A traffic node stops; is ready, s | 50 to 52; 0 to 1 | 33 to 51; 8 to 55 | 50 to 51; 19 to 43 | 39 to 51; 40 to 83 |
| The whole restart | 278 s | About 390 s | 350 s | 425 s |

The changes were not timed one by one. The 75 s came while one node with 12 regions faulted its map's pages in and out, and another test ran in the same memory.
The 71 s and the three adoptions came after a node had restarted unnoticed. That was fixed afterwards, and the case was not run again.

**These runs show no gain from keeping the longer period.** Traffic nodes often took 30% to 45% of a core where they had taken all that was left, but answers were about 10 s older. It stays because query nodes at full size spend 5.7 cores on staging with it, and up to 10 without.

## Wrong guesses

- **A quiet spell does not show that a node has its share.** The first gate opened after 8 s with one region, because the planner took two late nodes for an outage and moved nothing. The gate now counts regions, and an outage does not stop a node from being filled.
- **A refusal on arrival was too weak.** A follower on a hung node made an adopter wait its whole 30 s, and a batch waited 125 s in the simulation. It would also have refused a good copy just after an outage. So the source judges the calls that wait, once a second.
- **A busy node was first not benched** when it lost regions by stalling. Once it was empty it looked punctual, and got them back.
- **Making every region that lacks room wait 15 s for ingest nodes** cost a lost zone as much. Only a machine whose traffic node has just gone keeps its memory.
- The leader cannot tell a long job from a hung one by reported load, as a job's time is counted when it ends. So adoption goes by time.

## What it costs

- If the workers of all traffic nodes hang, on machines that they share with the ingest nodes, adoption begins about 35 s later.
- A stopping node whose regions do not all move takes its whole 50 s. Those regions then start from checkpoints, and so lose [some of their jams](summary-takeovers.md).
- While the longer period stays for lack of cores, a single region that is stuck is noticed up to 45 s later.
- A rolling restart takes up to half as long again.
- A new owner that cannot reach a source which the leader still hears waits 3 s for it. At first that was 30 s, which stalled regions for minutes.

## What still breaks it

The leader waits 20 s for a seal, and one that comes later is made again. In the simulation, a node whose seals all take that long delivers none, and ingest nodes adopt its regions in the end.
Answering the next request with the late seal would mend that, if both name the same previous seal and overrides. It was not tried.

A very slow source can still run into a time-out of its copy, probably the 10 s for each part. The region then starts from a checkpoint. `BusyMachines.LoseNoWork*` shows that with 2 of its first 36 seeds (8 and 21), and did with 1 of 32 before the checks of reach.

## Saying so beforehand

A node's threads say little about its room, as its ingest node, other programs and the host take from the same cores. So a traffic node reports how many of its cores were idle.
The leader compares what all owners take with what the other nodes use or leave idle, and does the same for memory. Followers count as room, since they give way.

## Tests

`BusyMachines.*` runs the real pipeline with one simulated core for each machine, whose speed changes at random. `BusyOwners.*` covers the planner and the warning, `OwnersArriving.*` the gate, and `Admission.TakesTheUsualFeed*` the pushes.
