# A backlog revived a tunnel's old queue

Status: fixed. Found by a tester (a model), in [an earlier fix](lag-late-feed-hides-slow-tunnel.md).

**Seen.** Old fixes were pushed at once, and no car had used the tunnel since. Answers were 259 s for 156 s, unmarked, until about 9 minutes after the last car.

**Cause.** A gap counted as part of a lag if the fix before it was at least half as late, which always holds in a backlog. The lateness that it was compared with had also taken in the fix after the gap.

**Fix.** The two ends of the gap must have arrived at least half as far apart as they were made.

**Test.** `Tunnels.ABacklogRevivesNoQueue` tries random tunnels, with backlogs that come at once or at 4 to 20 times real time. Of its first 29 seeds, 28 failed before the fix, and none of 400 does now.
