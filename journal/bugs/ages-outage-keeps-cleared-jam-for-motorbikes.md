# After an outage, motorbikes keep a jam of the cars that has ended

Status: fixed. Found by a tester (a model).

**Seen.** The cars' jam ended in the last snapshot before an outage of 125 s and a restart of the owner. For 90 to 105 s motorbikes got 280 s and cars 96 s, unmarked, though cars drove through. An outage of 40 s did no harm.

**Cause.** `was_borrowed` compares the motorbikes' last seal with the cars' last, but it borrowed from the one before. So the jam passes for the motorbikes' own.

**Fix.** From feature level 2 on, a seal records which of its speeds are borrowed, wholly or in part. A new owner takes such a speed only to ease a jam of the region's own.
Earlier seals are still compared with the cars' last, as a leader of 0.9.0 would not keep the record.

**Tests.** `Borrowing.AJamThatEndsJustBeforeAnOutageDoesNotBecomeTheMotorbikesOwn` and `OnlyTheMotorbikesOwnJamIsTheirsAfterAnOutageAtAnyLevel`.

**Ruled out.** Dropping every jam since the checkpoint would lose those of motorbikes alone.

**Cost.** One more blob in the seals of taxis and motorbikes, of a byte a segment before compression. A lone motorbike's passage since the checkpoint is lost with its probes.
