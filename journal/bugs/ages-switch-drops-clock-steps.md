# A map switch could forget a step of the clocks

Status: fixed. Found by reading (a model), and shown only by a unit test.

**Seen.** Of two regions' lists of forward steps, a new region kept the longer. One with two small steps displaced one with a step of 600 s, whose jams would then count as that much younger.

**Cause.** The lists were taken to differ only in how much they had forgotten. But each owner notes steps by itself.

**Fix.** From any time on, the merged steps add up to the greater of the two sums.

**Test.** `MergedRises.AgeEveryJamAsMuchAsEitherRegionDidAndCountNoStepTwice`.

**Cost.** None.

**Wrong guess.** That the union is right. Two owners note one step at different seconds, so it would count twice.
