# Upgrading and scaling under load

A tester (a model) followed the changelog's steps from 0.8.0, and then took the query nodes from 6 to 30 and back.

## The cluster

Each of three zones had an ingest node, a traffic node and two query nodes, each with one thread and a network of its own (`tests/promises/nodes.py`).
All shared four cores with the clients, and with any other work on the machine. The script that drove them was not kept.

0.8.0 built the map of 200,000 segments, and set two closures and a speed file. Its `simulate` drove 20,000 cars. The calls a second were 1,100 through its library, 500 through the new one,
and 400 as JSON through HAProxy, with no retries. Further clients raced between nodes, watched a lasting jam, a closed bridge and the file's road,
changed an override again and again, and every 2 s pushed a batch that was the only sign of a jam.

The steps: reload HAProxy with the new settings, restart each node with its `--zone`, wait for level 1, and switch to the same roads built with four profiles.

## What held

In runs 1 to 6, no answer went back, and the jam, the closure and the file's speed were in every answer about them. All 915 marked batches showed. `verify` recomputed 10,381 calls, and none differed.
Every receipt was covered, but for 15 in run 1, which were asked for at once after the last push.

## Upgrades

| Run | Code | Shape | Failed calls | Degraded answers to the new library's matching calls |
|---|---|---|---|---|
| 1 | `161b877c` | Starved cores | Many, as overloaded | 194, [with no ages](#a-snapshot-with-no-ages) |
| 2 | `2dc80b6d` | Starved; host by host; teams of several nodes; maps in parts | Likewise | 6,770, until the last traffic node was done |
| 4 | `de87237d` | Ingest and traffic nodes first | **0 of 489,687** at 300 ms. The slowest matching call took 66 ms | 0 |
| 5 | `de87237d` | The same order; teams of several; maps in parts | 14,480 of 482,577, all in one spell with no idle core. It began before the first step, and ended during the first restart | 0 |

Run 2 took the order that the runbook then gave. The steps also left out the archiver: that of 0.8.0 keeps running at level 1, and copies nothing.

A copy of the promise check, changed to start on 0.8.0, also followed an upgrade (seed 5301, `161b877c`, starved). Its 4,940 checks of exact times and 102,760 of their order held.
A8, O10 and O11 broke while traffic nodes of 0.8.0 made the seals, as that release does not keep them. L6 broke as in run 1, and B14, L5 and R1 by refusals for overload.
S12 was the copy's own fault: it expected bicycles to be ignored on a map that had them.

## From 0.10.0

A tester (a model) followed the changelog's steps for 0.11.0 on one machine: the archiver, anchors, each node in turn, level 3, and a switch to the same roads built anew.
0.10.0 had built Porto for cars and taxis in 8 regions, which query nodes kept in parts and could not all hold. It had imported a week and set two closures. Its `simulate` drove 8,000 cars, and its `load` called through its library.
The new Python client asked with hints from before the upgrade, watched a closure, followed 30 trips with a stop, and pushed a batch every 2 s. The script was not kept.

| Run | Failed, degraded or gone back | `verify` | Receipts not covered | Oldest answer | Most that a departure's time changed |
|---|---|---|---|---|---|
| On four cores, beside work of low priority | 0 of 40,769 old calls, 10,542 new answers and 2,816 of `Navigate` | 0 of 453 differ | 0 of 100 | 11.7 s | 0.8% |
| With four busy loops on those cores too, and 3 s for the new client's calls | 0 of 46,587, about 9,350 and 2,995 | 0 of 486 | 0 of 111 | 18.1 s | 0.3% |

Old hints gave the same times as none, on both maps. No trip got a problem or was misplaced by 100 m, and the closure was in every answer. An answer from before the first restart was explained from the archive to the millisecond.

`bench/routine_changes` had once given four degraded matching calls during an upgrade, and an answer that was 62 s old. It now prints the reasons. Both come from its fleet, and not from the upgrade.
At 2% of the load, a rare call touches a place with too few drivers. An upgrade had three such calls and an age of 58 s. A run that only stopped a spare query node had three too, two of them at the same places and seconds, and ages of 63 and 66 s.
In that upgrade no matching call failed, but 2,406 trips and routes did in one window of 10 s, nearly all for overload. The machine's load was over 150.

No test opened a real archive of version 2 or 3. Those of 0.5.0 and 0.8.0 are now fixtures, and each of their 60 answers is explained to the millisecond.
The other fixtures have maps 1 to 4, a store of each manifest's version, `KSP1` and `KSP2`, `KEV1` to `KEV4`, `KME1`, weeks, backups, and archives 1, 4 and 5. Load records 2 and 3 are read only from files that tests write.

## From 6 query nodes to 30 and back

24 nodes start at once. Later the oldest 24 go at once, and HAProxy is reloaded each time. Run 3, on starved cores, only tried the script.

| Run | Segments | Step | Failed matching calls: both libraries | HAProxy |
|---|---|---|---|---|
| 4 | 200,000 in each of 4 profiles | Up | 1,763 of 44,438 | 4,977 of 15,015 |
| | | Down, by SIGTERM | 0 of 37,386 | 65 of 12,262 |
| 5 | The same, in teams | Up | 38,565 of 48,724 | 15,524 of 16,086 |
| | | Down, by SIGKILL | 230 of 67,936 | 467 of 22,853 |
| 6 | 68,000 | Up, twice | 0 of 60,253 | 26 of 20,088 |
| | | Down, by SIGTERM | 0 of 31,765 | 12 of 10,489 |
| | | Down, by SIGKILL | 0 of 67,348 | 23 of 22,357 |

Four cores cannot carry 36 nodes with the larger map. In run 5 none was idle for 85 s, 291 of the simulator's batches failed, and answers became 114 s old. So only run 6 says much about Kestrel.
There, 0.8.0's library also failed 329 trips and routes while the nodes started. No answer was degraded in any of these steps.

After SIGKILL, snapshots waited for the voters' seats, and answers became 68 s old. In runs 5 and 6, one change of the override did not show within the client's 60 s, and was then replaced.

## A snapshot with no ages

In two runs, answers were degraded for 4 s, as "unknown since a restart". In the one that recorded nodes, that was all of one node's answers from one snapshot. The cause was found by reading.
Only the leader's announcement has a snapshot's ages. A query node that is told to stage one before it has heard that, or that was cut off then, asks an ingest node by id.
If that node has missed the announcement too, it gives the stored manifest, with no ages.

| Option | Outcome |
|---|---|
| Wait for the announcement | One that was missed never comes |
| **Ask the other ingest nodes** | Exact ages, also for a node that has just started. But each gets only 0.4 s |
| **Else take the ages of the node's last earlier snapshot** | Too great, so honest. The bulletin already does that for late regions |

Both have tests in `tests/snapshot/feed_test.cc`. Runs 2 to 6 had no such answer.

## Reloading HAProxy

The old worker closes idle connections, and so fails a call that is just being sent on one: 17 in 60 reloads, at 400 calls a second. With `option idle-close-on-response` none failed, and runs 4 to 6 had it.
In those, two of ten reloads crashed the old worker (HAProxy 2.6.12), and both reloads of run 6 that removed nodes gave a moment of 503s, which are most of its failures on the way down.
Four reloads without the option showed neither, nor did 40 each way with an unchanged list. So the causes are not known.
The option also keeps callers on an old list of nodes for up to 120 s, and was taken out again.
