# A phone that always sends a speed of 0 got a banned turn

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** 11 of 3,005 such trails newly got a banned U-turn.

**Cause.** The [tidying of trails](end-trail-loses-restriction-at-its-ends.md) no longer took speeds that are all 0 for none.

**Fix.** It does again, and the tester's case passes.

**Left.** The new test showed that a trail of four such fixes is still not bound within 70 m of the corner. That was not traced.

**Test.** `PlacingAfterATrail.ACornerAtEitherEndOfItBindsTheDriver`, which has the expected failure too.

**Settled.** Placing itself still believed the zeros. From version 6 on, [a trail is tidied once](../trails-and-restrictions.md). `RandomTrails.SpeedsOfZeroPlaceLikeNoneFromVersionSixOn` covers the kind.
