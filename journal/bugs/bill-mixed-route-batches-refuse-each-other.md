# Batches whose first routes were long refused each other

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** Each had 200 long routes with steps, and then 9,000 short ones. Of three at once, some got 429.

**Cause.** [Room was foreseen](link-batches-together-pass-memory-limit.md) by the first 200.

**Fix.** A batch reserves at most four times what it has, so it goes by its first quarter.

**Test.** `LongRoutes.ReserveLittleForManyShortOnesThatFollowThem`.

**Cost.** A refusal can come after a quarter of the work.

All such foresight [has since gone](end-small-batches-are-all-refused.md).
