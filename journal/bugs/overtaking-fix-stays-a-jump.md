# A fix that overtook others can stay a jump of its clock

Status: open. Found by a seeded test that was written for [the owners' memory](../owners-memory.md), in 1 of 1,500 worlds.

**Seen.** Three cars stood in line and sent a fix every 2 s, steadily 34 s late. Their feed then turned to disorder, and the jam never showed.

**Cause.** One car's fix came 18 s ahead of its others, which looks like a jump of its clock, so its track began anew. Following again would have undone that.
But the first late fix lay within 3.5 s of that one, so the `Rewind` left it out. The `FixLedger` had taken it all the same, and as it was within 18 s of the gap's start, it closed the gap. The other late fixes were then repeats.

**Not fixed.** The ledger should narrow a gap only by fixes that are used. That was not tried.

**Test.** `FixOrder.APlainJamShowsThoughTheFirstLateFixIsNextToTheOneThatOvertookIt` is expected to fail.
