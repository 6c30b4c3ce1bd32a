# After an outage, motorbikes keep a jam of the cars that has ended

Status: open. Found by a tester (a model).

**Seen.** The cars' jam ended in the last snapshot before an outage of 125 s and a restart of the owner. For 90 to 105 s motorbikes got 280 s and cars 96 s, unmarked, though cars drove through. An outage of 40 s did no harm.

**Cause.** `was_borrowed` compares the motorbikes' last seal with the cars' last, but it borrowed from the one before. So the jam passes for the motorbikes' own.

**Attempts.** None yet. The new owner needs the seal that was lent, or a record of which speeds were borrowed. Dropping every such jam would lose those of motorbikes alone.

**Expected failure.** `Borrowing.AJamThatEndsJustBeforeAnOutageDoesNotBecomeTheMotorbikesOwn`.
