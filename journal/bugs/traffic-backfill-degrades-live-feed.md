# Late or repeated fixes made a healthy feed stale

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** With old fixes at eight times the live volume, a town's age grew until it was degraded.

**Cause.** A place was dated by the median lateness of all that it heard.

**Fix.** While a place's time is recent, and fixes under 30 s late still make a tenth of its usual volume, their mean
time dates it too. A feed that was always late never has a recent time, so a few prompt phones cannot make it fresh.

**Tests.** `PlacesTest.OldFixesBesideALivingFeedDoNotAgeIt`, `PlacesTest.AFewPromptPhonesMakeNoLateFeedFresh`.

**Cost.** During a backfill, ages are about half a round higher.
