# The export called taxis' measured speeds estimates

Status: fixed. Found by a tester (a model).

**Seen.** Taxis and motorbikes had the speeds of the cars' probes, with the source `estimate` and 0 samples.

**Cause.** The export read the checkpoint as a new owner does, which gives the evidence from before the loan.

**Fix.** Their roads get the cars' evidence, except in lanes of their own, and where two motorbikes have been.

**Test.** `speeds_export_test`: `BorrowedSpeeds`.

**Cost.** Each road that cars have just driven is looked up in those profiles, by the archiver once a minute. That was not timed on a large map.

**Tried.** The evidence as it was sealed. A loan keeps only whether it is of two cars or of a jam, so the tester's case still failed.
