# An interrupted reset left the cars' remains in the motorbikes' week

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** `history reset-damaged` was interrupted after the cars' region. After an import, motorbikes got 115 s, unmarked, for a trip that took cars 92 s.

**Cause.** A sound loan ended the borrower's mark, but replaced only the roads that it had. Only the borrower's own reset dropped the rest.

**Fix.** The old loan is dropped whenever its mark ends.

**Test.** `BorrowedWeek.TheCarsRemainsGoWithTheMarkThoughOnlyTheCarsWereReset`.

**Cost.** The week is written twice at that moment.
