# A joined row was lost after an accented letter

Status: fixed. Found by a tester (a model) in the fix of [sound-file-with-header-refused](sound-file-with-header-refused.md), before its release.

**Seen.** Under a header, a closure that ran on from `Maré` was lost, while one after `Mare` was refused.

**Cause.** Only ASCII letters and digits counted as text to run on from.

**Fix.** Anything but a space or punctuation does.

**Test.** `SpeedFile.ARowThatRunsOnIsNotLostUnderAHeader`.

**Cost.** None.
