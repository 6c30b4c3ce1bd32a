# Any import ended a damaged week's mark

Status: fixed. Found by a tester (a model) in the fix of [week-lost-blob-drops-the-rest](week-lost-blob-drops-the-rest.md), before its release.

**Seen.** After a loss, one day of a far road was imported. A rush of 447 s was then answered as 165 s, not degraded, and a switch needed no `--force`.

**Cause.** Nothing recorded what was still to be taught again, so every offer counted as all of it.

**Fix.** The week's index lists the sources that it knew at the loss, and an offer strikes off its own. The damage ends with the last file's, unless a day or more of the live feed is still missing.
A lost index takes the sources with it. Then [a hash of its files](mend-lost-index-ends-at-wrong-time.md) decides.

**Tests.** `WeekTest.AnImportOfOtherProbesLeavesAWeekDamaged`, and `test_each_file_mends_a_week_once_and_the_last_ends_its_damage` in `history_test.py`.

**Cost.** A damaged week's index lists its sources twice. A source keeps four hashes of its rows, so files of the same half hours that come again in other groups may leave the mark for its day.
