# Repeats that are marked by their sequence hide a plain jam

**Status:** fixed in 0.11.1. A tester (a model) found it before the release. [Counting each fix once](../each-fix-once.md) had caused it.

**How it showed.** Three cars stood in line. Their phones uploaded every 20 s, and meanwhile their gateway repeated the last fix with a new time and the same `sequence`. 7 of 12 such roads had no delay.

**Cause.** The true fixes were late against the repeats, and late fixes did not move the driver's number on. So the first repeat after an upload seemed new, and closed its time. A true fix from just before it then looked like a clock that was put back, and the track began again.

**Fix.** A fix that only repeats have overtaken moves the number on. A numbered repeat closes no time, and a fix with the next number is new in that time even if it has the same place. `FixNumbers` also remembers the last fix that was repeated.

**Failed attempt.** Without that memory, 20 of the test's 60 jams were still missed (32 before). A last repeat of the old fix came together with the upload, and had a later time than all of it.

**Test.** `FixOrder.APlainJamShowsAmongNumberedRepeats`.

**Cost.** `FixNumbers` has 4 more bytes. Fixes with no sequence take no more work.
