# An upgrade changed departures under one snapshot id

Status: fixed. Found by a tester (a model), in an upgrade from 0.9.0 with a learned week, before 0.10.0 was released.

**Seen.** Old and new nodes gave different times for one departure and snapshot. The tester's cases are `admin-upgrade-gives-snapshot-two-meanings`, for the taxi lane, and `admin-upgrade-lent-week-is-read-two-ways`, for the borrowed half hours. Both pass now.

**Cause.** Each reader works out the week's usual speeds. Three changes to that had no feature level: sums in integers, free flow for an undriven taxi lane, and borrowed half hours. Owners also planned barriers by the newest rules beside old neighbours.

**Fix.** Below level 2, all four are as in 0.9.0.

**Tests.** `SameWeights` in `release_0_9_test.py`.

**Cost.** At level 1 a week's sums take one thread.
