# In an upgrade, a borrowed week was read in two ways

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** Under one snapshot, old and new query nodes differed by about a percent on taxis' and motorbikes' departures.

**Cause.** The cars' week was lent from level 1 on. 0.9.0 counts a week's half hours by its sources, of which a loan has one.

**Fix.** It is lent from level 2 on.

**Test.** `BorrowedWeek.NoneIsLentWhileANodeOfTheLastReleaseMayReadIt`.

**Cost.** Taxis and motorbikes get the cars' week only when the upgrade has ended.
