# Ids that last one trip hid a lost feed

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With 85 of 100 cars lost, the age stopped at 370 s.

**Cause.** Each car counted once for each of its trips in ten minutes.

**Fix.** The quarter must also have been under way at one tick, as the usual drivers were.

**Tests.** `PlacesTest.ALossShowsAmongIdsThatLastOneTrip`.

**Cost.** See [like with like](../like-with-like.md).
