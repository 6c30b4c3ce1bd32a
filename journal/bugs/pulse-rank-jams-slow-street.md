# A taxi rank jammed a street whose traffic was slow

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** Probes passed three waiting taxis at 20 km/h on a street for 50, and took 51 s. The answer was 77 to 90 s.

**Cause.** The floor dropped every pass that took twice the free-flow time, though a car is held up only at three times. In between, nobody ever passed a rank.

**Fix.** Whoever is not held up is a passer, up to a pace of 3.2. The guarantee lets a pace of up to 4 count, so it keeps its margin. The answer is now 49 to 52 s, as with no rank.

**Cost.** None that the [families](../jam-families.md) show.

**Not covered.** Passers at between a third and a quarter of free flow are held up themselves, and do not reach the floor.

**Test.** `Passers.InSlowTrafficStillShowThatARankIsNoJam`.
