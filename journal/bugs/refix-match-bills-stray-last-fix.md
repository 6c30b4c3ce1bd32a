# A wild last fix was billed

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** One outlier, 2 km off and 50 s after the end, added 2 to 3 km to 60 of 100 real trips.

**Cause.** [A fix after any gap](refix-match-drops-all-after-long-silence.md) kept its mark.

**Fix.** It does so only after 150 s, and if 72 km/h would have got there. Any other is listed as `left_out`.

**Tests.** `LongSilence.CountsThoughTheOneFixAfterItLiesOffTheRoads`.

**Cost.** None was seen.
