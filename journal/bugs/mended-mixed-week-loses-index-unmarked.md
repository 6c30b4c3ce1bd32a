# A mixed week that was mended once is skewed and unmarked after a lost index

Status: open. Found by a tester (a model), in fixes that were never released.

**Seen.** Lose the hours, import both files, lose the index, and import both again: 246 s is 317 s, unmarked.

**Cause.** By reading: the first loss clears `vendors`, so `cut_out` no longer takes the week for a mixed one.

**Tried.** Nothing yet.

**Test.** None.
