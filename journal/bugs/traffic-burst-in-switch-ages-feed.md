# A burst during a map switch aged a live feed for ten seconds

Status: the likely cause is fixed. Found by a tester (a model) in [the check of the promises](../audit.md#checking-the-promises-for-080), once, with `--seed 4201 --seconds 300`.

**Seen.** A burst came with an old disk and a switch, 4 s after all ingest nodes had been down. The new map's first snapshot gave downtown its right age. The next two dated it
from the burst again, so its age jumped from about 8 s to 35 s, and reached 45 s. It was right 34 s after the burst, where the promise is 20 s. No time was wrong.

**Cause.** An owner that clears a backlog has one long round, and a place was dated by most of its round's fixes. A burst outweighed the feed that went on after it, so the
place got the burst's time. A new owner takes in one round what the old one took in several, so a place's time could go back.

Reruns of the seed did not break the promise again. But their seals show a round that was complete to second 84 and dated second 69, a square whose time went back by 14 s
with a new owner, and a change of owner in the new map's second snapshot. That these made the first case is inferred.

**Fix.** In a round of over 6 s, the last 4 to 6 s date a place too, if their prompt fixes are two thirds of all and a tenth of the usual volume.

**Test.** `LongRound.IsDatedByTheFeedThatFollowsItsBurst`, after a change of owner and after a switch. Its other half has a feed that collapsed after the burst, and stays old.

**Cost.** Three more sums for each fix, not measured. No format changed.
