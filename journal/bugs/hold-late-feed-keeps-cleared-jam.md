# A feed that was 7 minutes late kept a jam that had cleared, and was then degraded

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** Under a feed that was steadily 400 or 480 s late, a trip of 84 s stayed at 228 s for 200 s after the jam's end had been delivered. Then its age jumped, and answers were degraded. A lasting jam got the same mark.

**Cause.** Any place that is over 75 s old is starved. A jam stood there until its road had a quarter of a passage as evidence, and passages that late have faded to less.

**Fix.** A jam is not held where the place's time keeps advancing and has passed the jam's newest fix: the feed has gone on without it.

**Not done.** A late place is still starved for the other rules. Tunnels [were mended later](tick-late-feed-shows-no-tunnel-jam.md).

**Tests.** `BrokenFeed.ALateFeedEndsItsJams` and `BrokenFeed.ALateFeedIsNotAgedByTheRoadThatItsQueueHasLeft`.

**Cost.** None seen. Such a jam eases off over about a minute, where prompt passers end it at once.

**Also seen.** With and without the fix, a lasting queue's trip was 246 to 308 s under feeds 120 to 340 s late, and 198 s under a prompt one. That is [another bug](late-feed-overprices-queue.md).
