# After a long wait, a coarse clock made true fixes seem strays

Status: fixed. Found by a tester (a model). [The fix for runs of strays](fare-two-stray-fixes-are-billed.md) caused it.

**Seen.** Trips of Porto had times in whole minutes, and began with a wait of three times the drive. 11 of 251 were over 300 m short.

**Cause.** The wait's jitter counted as steps, so the trace's longer steps were a few metres. And a step between fixes that share a time seemed to take none.

**Fix.** A step lasts until the car has moved 25 m. Fixes that share a time may be from any moment between the times around them. None of the 251 is that short now.

**Tests.** `Fare.KeepsADriveOutAndBackAfterAWaitWithTimesInWholeMinutes`.

**Cost.** With times in whole minutes, two strays that are 2 km off are billed in 265 of 268 trips, as before that fix. It had brought them down to 122.
