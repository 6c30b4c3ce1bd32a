# A mixed week that was mended once is skewed and unmarked after a lost index

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** Lose the hours, import both files, lose the index, and import both again: 246 s is 317 s, unmarked.

**Cause.** By reading: the first loss clears `vendors`, so `cut_out` no longer takes the week for a mixed one.

**Fix.** [An import begins a damaged week anew](../damaged-week.md), which has the cost too.

**Test.** `MixedWeek.ItsLastFileMakesItWhatItWasAfterEachLossInTurn`.
