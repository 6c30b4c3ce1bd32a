# A jam's delay doubled about 220 s after its town's feed had stopped

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** A queue's delay went from 114 s to 256 s with no probe at all, unmarked.

**Cause.** The cars that had got through grew old, while the held ones were kept. The queue then looked like a new one with no outflow, which may reach much further beyond its cars.

**Fix.** Where no fixes come in, a queue that has had none for 30 s gets no slower and no longer. The rule needs only the last estimate, so a new owner follows it too. For that, a restored jam's delay now includes the wait at its end, as a found one's does.

**Rejected on paper.** `HeldJams` could hold the speed both ways. But it knows only the segments that were jammed, not those that a queue spreads to, and it would keep out a vendor's slower speed.

**Not done.** A queue whose cars all fall silent while the place's feed goes on may still get slower. Phones that report only when they move do just that when it comes to a halt.

**Test.** `BrokenFeed.AQueueKeepsItsDelayOnceTheFeedHasStopped`.

**Cost.** None seen.
