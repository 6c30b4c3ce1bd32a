# With a long snapshot period, a slow switch unseats leaders

Status: fixed. Found by a tester (a model).

**Seen.** With `--snapshot-period 15`, and one traffic node 16 s slow, a switch had not ended after 215 s, and the leader changed every 41 s. With 14 s it ends in a minute.

**Cause.** `try_switch` could keep commits 28.5 s apart, and a leader is given 25.5 s. At the default period both were 9.5 s.

**Fix.** Both limits come from `longest_seal_wait` in `timers.h`, with half a second between them. Giving leaders longer would break the sum for 120 s at the longest period.

**Test.** `LongestPeriod.ASwitchThatWaitsForASlowOwnerUnseatsNoLeader`.

**Cost.** A round waits 4 s for the next map's seals, not 4.5, and 10 s at the longest period. Slower owners need the pause in which snapshots repeat.
