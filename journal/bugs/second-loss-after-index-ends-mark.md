# A second loss ended the mark of a week's lost index

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** With files A and B: lose the index, import A, lose the hours, import B. A's rush of 287 s was then 128 s, unmarked.

**Cause.** The hash of the files ended the damage, though A was known to be lost again.

**Fix.** No known file may still be lost.

**Test.** `WeekTest.ASecondLossAfterALostIndexKeepsTheDamage`.

**Cost.** None.
