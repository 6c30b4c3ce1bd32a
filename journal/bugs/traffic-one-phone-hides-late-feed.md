# One prompt phone makes a feed that was always late look fresh

Status: open. Found by a tester (a model) while trying to break the fixes for wrong clocks.

**Seen.** In a new cluster, 60 cars' fixes come 200 s late, in a batch every 10 s, and one more car's come at once. Ages are 2 to 16 s, and no answer
is degraded. Without that phone they are 205 to 215 s. With a batch every 4 s it does no harm.

**Cause,** by reading. A place's usual volume counts only fixes that are under 120 s late, so here it is the one phone's. A round between two batches holds
only that phone, and dates the place.

**Fix.** None has been tried.

**Test.** `BrokenFeed.OnePromptPhoneMakesNoFeedFreshThatWasAlwaysLate` is expected to fail.
