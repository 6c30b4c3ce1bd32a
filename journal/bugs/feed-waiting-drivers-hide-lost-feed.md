# Drivers who wait between rides hid a lost feed

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With 170 of 200 drivers lost, the age stopped at 190 s.

**Cause.** The usual drivers were those of one moment, and the quorum was filled from all who moved in ten minutes.

**Fix.** The quarter must also have been under way at one tick, as the usual drivers were.

**Tests.** `PlacesTest.ALossShowsAmongDriversWhoWaitBetweenRides`.

**Cost.** See [like with like](../like-with-like.md).
