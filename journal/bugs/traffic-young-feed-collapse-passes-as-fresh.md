# A feed that grew in its first minutes and then collapses passes as fresh

Status: open. Found by a tester (a model) while trying to break a90b8a0, which lets no burst become usual in a feed's first
minutes. That fix caused it, and no release had it.

**How it shows.** A few cars reported from the start. A gateway with 25 times as many began at 65 s and failed at 200 s. At
240 s answers were 10 s old in place of 41 s.

**Cause.** `UsualVolume::learn` holds the usual volume to three times that of the first minute until a rise has lasted for
five. This feed is the same as the burst that the fix is for, so no rule can answer both rightly.

**Test.** `BrokenFeed.AFeedThatGrewInItsFirstMinutesAndThenCollapsesIsOld` is expected to fail.
