# A second lost index forgets which files a mixed week had

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** Lose the index, import the vendor's file, and do both again: 246 s is 165 s, unmarked.

**Cause.** By reading: after `clear_files`, `blank` takes the hash of only the files that have come since.

**Fix.** [An import begins a damaged week anew](../damaged-week.md), which has the cost too. Two different hashes of lost files match nothing, so only a reset ends that mark.

**Test.** `MixedWeek.ASecondLostIndexForgetsNoFile`.
