# Owners first: a lost zone on full machines

## The problem

At 120 M segments, three traffic machines were 80% busy in calm. [A zone was cut off for 70 s](where-the-time-goes.md#its-faults), most pushes were refused for two minutes, and ages reached 203 s. Most of that came after the zone was back.

We had guessed that regions moved back too eagerly. The nodes' logs showed something else.

| In the logs | Cause |
|---|---|
| As the cut ended, the majority's leader gave way, and at least 11 regions got new owners within two seconds. They took up to 39 s to restore and 43 s to catch up | **The zone had elected a leader of its own.** Its term was the later, so it won, and its plan knew only its own traffic node. A frozen zone elects nobody, and no test had cut off a whole zone and counted the moves |
| Followers fell behind and copied again all the time, in calm too. Each copy paused an owner for up to 9 s | A follower that was 15 s late ran at full priority, and TBB's threads helped every follower at theirs |
| Regions moved about once a minute in calm | Their load was the time that their jobs took, with the waits for a core. All of a node's regions seal at once |
| New owners gave up on a copy after 10 s, and started from a checkpoint. The last owner then outran them, so they began again | A busy owner was taken for a stuck one |
| A traffic node took 53 s to stop | It waits 10 s, and then up to 40 s for its regions to go. Most went within 26 s, but three were never given to another node. By the planner's rules, that means that the other two lacked the memory |

## The invariant

**An owner's work comes before followers, copies and moves. A zone that comes back changes nothing until a planned move does.**

| Rule | Why |
|---|---|
| A leader that cannot publish gives way to any that can, whatever their terms. Such a node does not stand while a peer has a leader | The majority's plan stays |
| Followers, and the packing of their copies, run at nice 10 however late they are. Their helpers are plain threads, which inherit that | They get what owners leave |
| A takeover has a second thread finish the follower's job | It waits for one step, and not for a queue of starved threads |
| A node takes no copy while one of its followers is 3 s late. It gives none for 20 s after one has stayed 5 s late | A follower that cannot keep up only pauses its owner in vain |
| A move from such a node waits for no follower. The new owner asks for the copy itself, and waits 30 s if the last one still seals | That is the one copy that relieves the node |
| Load is a thread's CPU time, unless its node is behind | Waits move nothing |
| A follower that would need a new copy has no claim to its region | The lightest node gets that |
| Followers are evened out, one at a time, when no region moves and both nodes are punctual | After a return, one node had followed all 11 regions of another, and then got them all |
| A new owner that has not caught up seals at most once a period | It was asked again every second. This has no test, and was not timed |

Stopping all followers whenever seals are late was weighed on paper: a continent's seals often are, so it would have none. The idle class would be stricter than nice 10, but an unprivileged thread cannot leave it, and a takeover may wait for one.

## Measured

`bench/lost_zone` gives each zone's ingest and traffic node one core, freezes one zone for 70 s, and later stops a traffic node. There were 1.5 M drivers. Builds ran beside it at a low priority, and the cores' speed varied with them, as the third column shows.
The old build is a4623a82. The rows are in the order of the runs. **The rules were timed only together,** with [the kept blocks](probe-costs.md#a-third-pass).

| Map | Build | Busy in calm | Oldest age and mean age while lost, s | In the 80 s after, s | Stop, s |
|---|---|---|---|---|---|
| 8 M, in 30 regions | Old | 83% | 24.1; 15.4 | 29.0; 20.3 | 33 |
| | With priorities, loads and even followers | 84% | 12.2; 5.8 | 17.8; 8.5 | 22 |
| | And no copies from a node whose followers starve | 61% | 11.3; 5.1 | 11.0; 4.8 | **47** |
| 2 M, in 33 uneven ones | Old | 72% | 23.7; 11.1 | 24.4; 11.0 | 19 |
| | All rules | 67% | 11.6; 4.8 | 15.7; 5.6 | 10 |
| | Old | 71% | 18.8; 10.9 | 27.7; 9.3 | 18 |
| | All rules | 69% | 11.6; 5.3 | 12.2; 4.6 | 13 |

In calm, ages were at most 7.6 s, and about 4 s on average. No batch failed, but for 36 in the third row, while the machine's disk was nearly full.
That row's stop showed two faults of the first design. A promotion waited 13 s for a follower's job at nice 10, and stale followers drew most regions to one node.

**These runs never refused a push, so they show only the slow part of the failure.** The leader's part is shown by `CutOffZone.ItsLeaderMovesNoRegionWhenItIsBack`, in the simulated cluster. It fails on the old rules on most seeds, if the majority's calls get through first.
Its first form healed both ways at once, and passed on the old rules. With the right form, giving way alone proved too little: the zone's node stood again a second later.

## What it costs, and what is left

- While two nodes carry three nodes' load, most followers lag or lose track. A second loss then starts from checkpoints.
- Other programs on a traffic node's machine can now starve its followers.
- Each move still costs its source a copy, and ages rose by up to 11 s for that.
- A node whose regions fit nowhere else still waits 50 s before it stops.
