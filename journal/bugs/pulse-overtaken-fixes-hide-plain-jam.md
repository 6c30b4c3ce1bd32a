# Fixes that overtake each other hide a plain jam

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** Three standing cars whose fixes were each 0 to 40 s late gave under 60 s of delay on 19 of 48 roads.

**Cause.** Overtaken fixes were dropped, which left legs that were too long to report a loss, or a car that had never been heard to drive up. They were also taken for clocks that had jumped forward, or been put back.

**Fix.** `Rewind` follows the car again in order of time. A clock counts as put back only by over 60 s, unless the fixes are numbered.

**Test.** `FixOrder.APlainJamShowsThoughItsFixesOvertakeEachOther`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
