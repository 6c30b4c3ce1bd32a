# Two batches of 12 MiB refused each other

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** Each had 200 routes and then 9,800 small matrices. One got 429 on an idle node.

**Cause.** [The room for routes](link-batches-together-pass-memory-limit.md) was foreseen as if every call were one.

**Fix.** Only routes count.

**Test.** `LongRoutes.ReserveNothingForMatricesThatFollowThem`.

**Cost.** None.

All such foresight [has since gone](end-small-batches-are-all-refused.md).
