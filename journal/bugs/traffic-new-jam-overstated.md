# A new short queue was overstated 4 to 9 times

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Until its first car got away, a queue that cost 126 s was answered as up to 1,200 s.

**Cause.** The model gave up to 380 m beyond the cars twice their pace, and nothing bounded that length.

**Fix.** A new moving queue is at most 1.38 times slower than its cars. Road beyond them counts for at most 170 s,
nearest first, and 30 s once a car has got through. The same queues now peak at about three times their delay.

**Test.** `PlainJams.ANewShortQueueIsNotFarOverstated`, and `PlainJams.ANewLongQueueShowsWithHalfOfItsDelayInTwoMinutes`
for the other side. `Jams.ShowSoonAfterTheThirdDriverAndSpareTheOtherDirection` has its old form again, and passes.

**Why some road is still presumed.** Until a car leaves, a short queue gives the same fixes as the start of a long one,
which must show with half of its delay in two minutes. [Bounds on the model](../measured-bounds.md) has the cost and
what else was tried.
