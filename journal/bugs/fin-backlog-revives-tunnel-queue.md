# A backlog revives a tunnel's old queue

Status: open. Found by a tester (a model), in [a fix](lag-late-feed-hides-slow-tunnel.md) that stays, as its bug was worse.

**Seen.** Old fixes were pushed at once, and no car had used the tunnel since. Answers were 259 s for 156 s, unmarked, until about 9 minutes after the last car.

**Cause.** `was_as_late` has only a lower bound, and in a backlog the fix before the gap is always later still.

**Tried.** Nothing. An upper bound is the next thing to try.

**Test.** None.
