# After a week was mended, old files counted again in every import

Status: fixed. Found by a tester (a model) in the fix of [week-lost-blob-drops-the-rest](week-lost-blob-drops-the-rest.md), before its release.

**Seen.** With each `history import *.csv` of a growing folder, a time drifted towards an old file's: 243, 300, 325, 342 and 354 s.

**Cause.** The damage was never cleared, and a mend was remembered by a hash of all the command's sources. Each other set mended again.

**Fix.** Only the sources that are [still lost](week-any-import-hides-damage.md) mend, and the damage is cleared when an import ends it.

**Test.** `test_each_file_mends_a_week_once_and_the_last_ends_its_damage` in `history_test.py`.

**Cost.** If more blobs are lost before the first are wholly mended, a file that came in between counts twice in the first ones.
