# A backfill of fixes under ten minutes old degrades a young feed

Status: cannot be told from a lost sender. The docs were wrong. Found by a tester (a model).

**Seen.** Beside six prompt cars, fixes of 60 others that were 200 or 500 s old came for three minutes, at a feed's pace. The place then aged.

**Cause.** Such drivers are a feed once they have been received for a minute, and were the median of a young place.

**Why it stays.** A sender that is 200 s late and dies after three minutes sends the same probes. Its fixes were new enough to give speeds and ages, so its loss must show. `--usual-drivers` ends the mark.

**Since then.** [Senders can declare a backfill](../feeds.md), which tells the two cases apart.
