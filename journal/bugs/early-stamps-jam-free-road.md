# A few fixes that are stamped 50 s ahead jam a free road

**Status:** fixed in 0.11.1. A tester (a model) found it before the release. [Counting each fix once](../each-fix-once.md) had caused it.

**How it showed.** Each tenth fix of freely driving cars had a time that was 50 s ahead. The road got 50 to 140 s of delay.

**Cause.** The early fix opened a gap, and the sound fixes fell into that. `Rewind` then followed the early one in order of its false time, at a place that the car had long left.

**Fix.** A fix that comes 15 s or more before its time, beyond its driver's known lead, has overtaken nothing. If its stamp is also 15 s past the driver's last, it is left out before the ledger or the marks hear of it, and it sets no lead for the rest of its upload.
The new clock is believed once such fixes have come for 7 s with no sound one among them.
A driver's first fix cannot be judged so. If it was early, and the next is on time and follows on from its place, the clock counts as put right.

**Test.** `FixOrder.AFewEarlyStampsJamNoFreeRoad`.

**Cost.** Each fix takes one more comparison, and no memory is added. A phone whose clock is really put forward into the future loses its first 7 s of fixes, or one upload.

**What stays.** [If the feed is so late](early-stamps-jam-free-road-in-late-feed.md) that the fix does not come 15 s early, its place has to tell. By reading, a wrong stamp is believed if it is a driver's first at a new owner that had only a summary.
