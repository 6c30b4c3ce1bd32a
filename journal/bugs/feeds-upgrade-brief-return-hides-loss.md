# After an upgrade from 0.8.0, a moment's return hid a lost feed

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** 114 of 120 phones were lost before the upgrade. Each then sent one fix, and the place was fresh from then on.

**Cause.** One minute with a quarter of the usual fixes ended that measure for good, before any usual drivers were learned.

**Fix.** Such a minute trusts the place for 75 s. The measure ends once that has gone on for three minutes.

**Tests.** `UpgradedFeed.ThatIsBackForAMomentGrowsOldAgain` and `ThatWasWholeMayThinOutSlowlyWhoeverOwnsIt`.

**Cost.** A new field in such places' memory. After a brief return, the remains date the place for up to about two minutes.
