# A hint forgot the speed if the accuracy was sent beside it

Status: fixed. Found by a tester (a model). It was in no release.

**Seen.** A driver at 14 m/s was 15 m past a stop. With the hint and the `accuracy` but no `speed`, the driver was started at the stop: 47 s, where the whole fix and the hint alone gave 182 s.

**Cause.** `take_one` took the hint's leeway only if the pin had the default one. Either field alone gives another.

**Fix.** A hint's leeway always replaces the pin's.

**Test.** `JustPast.GoesByTheHintWhicheverOfSpeedAndAccuracyComesWithIt`.

**Cost.** None.
