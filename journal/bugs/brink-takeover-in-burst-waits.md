# A burst whose owner is killed is matched three times

Status: open. Found by a tester (a model), with real processes of 0.11.0. It is marginal: 2 runs of 3 showed it.

**Seen.** An eighth of a platform, on machines of one core whose hosts took 30% of their time, got a burst of 5 M probes. The burst's owner was killed 15 s later, and was back in a second. A batch waited up to 104 s, and the usual pushes were refused as late as 200 s after the burst, where the promise is 20 s after the node's return. With no kill, nothing was refused.

**Likely cause.** Followers pause under a backlog, so the follower has not matched the burst. Its node then counts as stalled, `Round::place_the_needy` moves the region again, and the burst is begun a third time. Other regions of a busy node move too, and start from checkpoints. The reasons for the moves are inferred, as the planner logs none.

**Why it stays.** No fix was tried.

**Test.** There is none. A job's time in the simulated cluster does not grow with its probes, so a burst makes no backlog there by itself. A test should count how often the burst is begun, since one real run that passes shows no fix.
