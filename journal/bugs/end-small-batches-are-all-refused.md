# Batches of 16 MiB still refused each other

Status: fixed by undoing its cause. Found by a tester (a model), in a fix that was never released.

**Seen.** Each had 700 long routes and then 3,000 short ones. Of three at once, 8 of 9 got 429.

**Cause.** Any guess from a batch's first routes can be far too high. This was the third case, after [matrices](drive-small-batches-refuse-each-other.md) and [200 long routes](bill-mixed-route-batches-refuse-each-other.md).

**Fix.** A batch reserves only what it holds.

**Test.** `LongRoutes.ReserveLittleForManyShortOnesThatFollowThem`.

**Cost.** [A long batch can again be refused late](call-long-batch-never-ends.md).
