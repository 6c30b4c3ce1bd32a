# When a lost feed was back, cars at a kerb were a standstill

Status: fixed. Found by a tester (a model) while trying to break the fix of
[standstills after a gap](traffic-standstill-lost-after-outage.md), which caused it. No release had it.

**How it showed.** Six cars stopped at a kerb, and all fixes were lost for 120 or 200 s. Then the free road had 343 to
703 s of delay, until two probes had passed.

**Cause.** The gap counted as a wait in which nobody got past, though nobody could have been heard to.

**Fix.** A gap in which [the whole feed was silent](traffic-clock-jump-makes-jams.md) is left out of a car's wait.

**Test.** `BrokenFeed.CarsThatStopAtAKerbAsTheFeedFailsAreNoJamWhenItIsBack`, and
`BrokenFeed.CarsThatStopWhileUnheardAreAStandstill` for the other side.

**Cost.** A standstill that forms while the feed is lost shows about 100 s after it is back, and not at once.
