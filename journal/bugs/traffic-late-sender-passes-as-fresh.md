# A large sender that is always late passes as fresh

Status: fixed. Found by reading the design (a model), and then shown by a test.

**Seen.** 100 cars that are 700 s late join 8 prompt ones. Half an hour later their place is not yet old.

**Cause.** Such fixes look like a backfill, and [become usual only after an hour](../quorum-of-drivers.md#history-and-late-feeds).

**Fix.** History that outnumbers the feed, and has kept coming for over eight minutes, sets the quorum while any of it is under 22 minutes old. A pause counts only as far as the next batch covers it,
so short uploads add little.

**Tests.** `LateSender.*`.

**Cost.** A large backfill that takes longer degrades its place while it comes, and for up to 22 minutes more. At the pace of a feed it has the same fixes as a late sender, and doubt must degrade.

**What stays.** If such a sender dies in its first hour, or is over 18 minutes late and pauses for over four, the place goes by its prompt drivers. Rare batches take longer to show.

**Why.** A sender that is 700 s late and dies after half an hour sends the same batches, at the same times, as a backfill of that half hour. Once it has ended, the first needs a lasting mark and the second none.
Any length at which history becomes usual errs on one side, and [taking it at once](traffic-upload-ages-young-feed.md) degraded whole feeds for days. No fix of such a sender was ever new enough to make its place fresh.

**Since then.** [Senders can declare a backfill](../feeds.md), which tells the two cases apart.
