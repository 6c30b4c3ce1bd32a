# A plain jam was missed if each driver's first two fixes were swapped

Status: fixed. Found by reading, while tracing a miss of `pulse-overtaken-fixes-hide-plain-jam`. [The fix for early stamps in a late feed](early-stamps-jam-free-road-in-late-feed.md) caused it, so no release has it.

**Seen.** Three cars each sent one fix as they drove up, which came after their first from the queue. The road had no delay.

**Cause.** Two first fixes that are close together are not followed until a third has come. But only a late fix made the track be followed again, so a prompt third left the first unused, and the car counted as parked.

**Fix.** The `Rewind` notes that it is waiting, and the next fix of any kind ends that. It costs a flag.

**Test.** `FixOrder.APlainJamShowsIfOnlyEachDriversFirstTwoFixesAreSwapped` gave no delay without the fix.

**The case's miss is not shown to be this bug.** It missed one jam of 48 in six runs, but five of those began in the same second, and so were hardly independent. Seven builds that began at other times all passed: one with this fix, and six with various changes undone, three of which still had this bug. So the miss depends on timing, and may be older.
