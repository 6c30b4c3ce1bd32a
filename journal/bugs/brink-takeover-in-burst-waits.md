# A burst whose owner is killed is matched three times

Status: fixed. Found by a tester (a model), with real processes of 0.11.0. It is marginal: 2 runs of 3 showed it.

**Seen.** An eighth of a platform, on machines of one core whose hosts took 30% of their time, got a burst of 5 M probes. The burst's owner was killed 15 s later, and was back in a second. A batch waited up to 104 s, and the usual pushes were refused as late as 200 s after the burst, where the promise is 20 s after the node's return. With no kill, nothing was refused.

**Cause.** The burst went to a node that was busy with its own regions. A region that had never caught up had no age, so it did not count as having a backlog, and the planner moved it again for the sake of balance. The usual pushes were refused 30 s after the region was full, however well its owner got on.

**Fix.** The restarted node takes the burst back at once, with few other regions, as regions are dealt by their backlogs too. A region that has begun its backlog stays. The usual feed is taken while the backlog is being worked off. See [a slow node is not a dead one](../slow-is-not-dead.md).

| One run each | A batch's longest wait | Pushes refused |
|---|---|---|
| Before, with the burst begun three times | 82 s | None |
| A failed attempt, which dealt by size alone | 127 s | A third |
| Dealing by backlogs | 59 s | None |
| Now, with the longer period too | 52 s | None |

In the failed attempt the restarted node got all nine of its regions back. Their replays and seals left the burst almost nothing, and a copy from that node cost about as much as it saved.

**Cost.** A burst that moves in its first 10 s may start from a checkpoint although a follower had its state. A node that is back within 1.5 s keeps all of its regions, and so matches the burst beside them.

**Test.** `BusyOwners.LeaveARestartedNodesCoresToItsBurst`, `BusyOwners.KeepARegionWhoseBacklogTheyHaveBegun` and `Admission.TakesTheUsualFeed*`.
