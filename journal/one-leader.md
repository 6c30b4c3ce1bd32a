# One leader, and no etcd

## The problem

0.3.0 had three elections: etcd's lease, the controllers' turns, and the publishers' turns. Two parts judged stalled owners,
the controller by their reports and the publisher by their seals, and each kept its own list of who was alive. The faults lay
in the gaps between them.

| Seen | Cause |
|---|---|
| A takeover took 2.6 to 3.1 s with etcd, and 1.8 to 2.4 s without | The old lease had to run out first. [etcd](etcd.md) decided nothing else |
| Without etcd, ingest nodes that each listed themselves first all became controller for good | A term's low bits were the node's place in its own list, so all picked the same term |
| A controller cut from its two peers left them ready and failing every query | The query nodes stayed with the old controller, so the new one's view had none |
| A publisher that could call but not be called froze ages for minutes | It went on committing, so nobody stepped in, but ages travel only in replies |

## The election

| Option | Verdict |
|---|---|
| Raft, or a lease in the store | It needs a majority, and placement must go on without one. It would have needed the turns as a fallback. Not built |
| Whoever commits leads, as the publishers did | A takeover then waits for a missed snapshot: 5.2 s in the simulation. And commits do not show that others can reach the node. Not kept |
| The controllers' turns, with the term committed afterwards | Chosen. Heartbeats show just what the others need of a leader, that it can be called |

The term is in each manifest, and the store's `follows` refuses a lower one. So the store stays leaderless and gains one
comparison. A leader without a majority still places, since a view is only advice.

Three rules came with merging the roles.

- A leader says whether it is *fit* to publish. While it is not, workers send their heartbeats to every ingest node, so they find
  its successor before that makes its first view. Sending to all at all times would have tripled the leader's traffic.
- A leader that commits nothing is replaced, as a publisher was. But a takeover now drops the round under way, so a round that
  is merely slow could be dropped for ever. Each fruitless leader therefore gets longer.
- The line goes by URL and starts after the last leader, so that two broken nodes cannot hand over to each other for good.

| Until a query node follows another leader | 0.3.0 | Now |
|---|---|---|
| Real processes, killed; frozen (one run each, 0.3.0 with etcd) | 3.11 s; 2.79 s | 1.83 s; 1.78 s |
| Simulated, 5 ingest nodes, the leader and up to one more lost, slowest of 20 seeds | Over 3 s | 2.18 s |

The test of fruitless leaders found a fault in the first version. A node that had just heard of a new leader moved to the front
of the line with its timer for the old one still running, and took over 100 ms later.

A new leader's first round once waited up to 3 s for owners that were reading from the old one, so in one seed of 40 its term was
committed late. That round now waits 300 ms, and an extra snapshot takes the late seals. All of 100 seeds commit within 3 s.

## One judge

Reports show that an owner works, and seals show that its work arrives. We kept the seals: an owner that the leader cannot call
reports well for a while and delivers nothing. `snapshot::Crews` judges, adopts, and hands its verdicts to the planner in the
leader's own report. Death is judged by heartbeats alone, and the pings of owners and of peers are gone.

Two things were lost. Seals cannot show that a long replay is getting on, so a starting owner keeps its region for 65 s, with an
adopter's help. And an owner that sends heartbeats but cannot be called is adopted after 12 s, where pings noticed in 2.5 s.

## The drained list

A drain could have been an order in the store's log, as for maps. That needs versions to order the logs, and does nothing until a
snapshot. Instead the leader applies it at once and writes it into its manifests, and `kestrel drain` repeats its request until one
is committed. The term keeps a deposed leader from writing back an old list.

## A lost owner

The target is 10 s from acknowledgement to a snapshot. We killed the owner of one region of 3 M segments with 229,000 fixes a
second, on two threads a node. The machine's 32 cores were fully loaded by other work, so each figure is one noisy run.

| Longest wait, if killed this long after a snapshot | 4.4 s | 2.5 s | 0.8 s |
|---|---|---|---|
| 0.3.0 | 14.8 | 10.3 | 9.9 |
| A late first seal is committed at once | 14.9, 15.0, 15.4 | 14.8 | 10.1 |
| And nothing is replayed | 11.1, 12.1 | | |
| And an owner that is behind is asked again every second | 9.0, 10.3 | 7.8 | 15.7 |

Wrong guess: that the time went into waiting for the next round. In the simulation, where a replay is one short job, the second row
took 11.5 s down to 9.1 s. On real processes it gained nothing. The log showed 1.5 s of restoring and then 6 s of replay, during
which the owner made a seal that covered nothing new. Replay is now capped at 500,000 fixes. A region busier than that loses the
stretch that each driver drove across the change, about 4 s of evidence.

In the run of 15.7 s the new owner made no seal for over 5 s, just as a build had started. We got the same symptom by pinning the
survivor to two cores beside two busy loops. The kernel's `schedstat` showed the cause: the restore took 1.3 s of CPU and waited 5.2 s
for a core, because catching up ran at nice 5. A new owner's first 10 s now run at normal priority. The two versions ran side by
side, three kills each, on a machine with a load of 50 to 80 on 32 cores:

| Beside two busy loops | Nice 5 | Normal |
|---|---|---|
| The restore's wait for a core, in s | 10.4, 4.4, 8.6 | 3.1, 1.8, 1.9 |
| From acknowledgement to the snapshot in service, which is about 1.8 s after its commit | 28.6, 23.8, 24.6 | 19.4, 15.4, 19.7 |

So the target still needs a free core. With no busy loops, the old version took 7.8 and 11.3 s at a load of 35, and the new one 13.4
and 13.8 s at a load of 50, where it also once took 38 s beside them. A standby owner would remove the restore too, for twice the matching. It was not built.

Under all the mission's probes at 20 M segments, we killed the owner of the region of 4.9 M segments, once in each row. Three
groups of cores on one otherwise idle machine each ran an ingest and a traffic node.

| Cores in a group | Longest from acknowledgement to a snapshot in service, with no fault | After the kill |
|---|---|---|
| 4 | 7.5 to 11.5 s | 13.8 s |
| 2 | 7.9 to 15.6 s | 20.1 s |

With two cores, the survivor that already had the second largest region got the largest too, and took 27 s to catch up. Neither run
showed the stall of [39 s on separate machines](scale-out.md#balancers-and-the-lost-owner), so that may come from slow reads over
their network.

## After a power cut

Owners now date their own first seal, a region of unknown age is asked again every second, and an extra snapshot follows when the
last has arrived. With simulated owners that take 1 s a job, answers are fresh 8.7 s after the start, and were after 12.1 s. The
21.8 s of the [audit](audit.md) was under the mission load on many machines, and has not been measured again. On the region above,
real processes showed no gain: 8.9 s for 0.3.0, and 10.3 s now, of which about 1.8 s is the cluster-wide switch of snapshots.

## Not shared

Store blobs, the relay and map chunks now share only the waiting for one fetch (`net::SharedFetches`). Their choices of source have
little in common: members that are up, a tree with hedged fallback, and a blocking stream that stays with one source.

## Earlier restarts

The cluster guide once listed these, measured with TLS on three shared 2-core VMs under 2,900 calls and 7,400 probes a second
(91fa53b). No call or push failed, and no checked answer was wrong.

| Step | Took | Answers checked |
|---|---|---|
| Upgrade from 0.1.0, with its clients | 9 to 12 s for a host with every role | 1,605 |
| Restart of every node | 9 to 11 s likewise | 1,605 |
| Switch of maps, and roll-back | 15 s and 14 s | 2,004 |

## A duel with a silent member

Over 60 seeds of the leader that cannot be called, 4 let ages pass 15 s. The old leader's last commit made its successor's first
one out of date, and both reachable members refused it at once. But the vote waited for the silent third, so the successor lost 10 s
and was itself replaced. A vote now ends when most have refused, and all 60 pass. We first blamed blob fetches from the silent member.
