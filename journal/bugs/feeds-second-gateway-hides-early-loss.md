# Drivers who join a new feed, and are lost within 75 s, leave no mark

Status: cannot be told from a burst. Found by a tester (a model).

**Seen.** Six cars begin, and 114 more 8 or 15 s later. Those are lost at second 60 or 75, and the place stays fresh.

**Cause.** Only those who came by the first quorum are [the opening crowd](traffic-young-feed-hides-its-loss.md).

**Why it stays.** `BurstInFirstMinute.ABurstOfAMinuteNeverAgesTheFeed` has such probes, from second 10 to 70, and demands a fresh place. The known limits now name this case, and `--usual-drivers` shows it.
