# An upgrade from 0.8.0 degraded a whole feed that was some minutes late

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** A feed that was 130 to 300 s late was degraded from the upgrade on.

**Cause.** Only fixes under 120 s old counted towards the usual fixes that 0.8.0 had stored.

**Fix.** All count that are new enough to make a place fresh.

**Test.** `UpgradedFeed.ThatIsWholeAndSomeMinutesLateKeepsItsAge`.

**Cost.** A backfill of such fixes counts too, but [must last three minutes](feeds-upgrade-brief-return-hides-loss.md) to end the measure.
