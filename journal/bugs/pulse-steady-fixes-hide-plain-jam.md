# Steady fixes hide a plain jam

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** Three standing cars whose receivers were steady to 0.3 m gave under 60 s of delay on 15 of 48 roads.

**Cause.** Places were stored to 1.1 m, so different ones became repeats, which do not count towards the floor.

**Fix.** From feature level 4, a 17th byte has the lowest four bits of both coordinates.

**Test.** `PackBatch.KeepsPlacesApartThatRoundAlikeFromFeatureLevel4On` and `Fix.WithItsFineByteEqualsAnotherNearlyOnlyIfItWasSentSo`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
