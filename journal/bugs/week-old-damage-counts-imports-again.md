# After a week was mended, old files counted again in every import

Status: fixed. Found by a tester (a model) in the fix of [week-lost-blob-drops-the-rest](week-lost-blob-drops-the-rest.md), before its release.

**Seen.** With each `history import *.csv` of a growing folder, a time drifted towards an old file's: 243, 300, 325, 342 and 354 s.

**Cause.** The damage was never cleared, and a mend was remembered by a hash of all the command's sources. Each other set mended again.

**Fix.** Only the sources that are [still lost](week-any-import-hides-damage.md) mend, and the damage is cleared when an import ends it.

After a second loss, a file that came in between still counted twice in the parts of the first, which made a time 15% too long.
So each lost part has the generation of its loss, and each lost source that of its last mend. The owner adds a source only to the parts that were lost since.

**Tests.** `test_each_file_mends_a_week_once_and_the_last_ends_its_damage` and `test_a_second_loss_counts_no_file_twice_in_what_the_first_took` in `history_test.py`.

**Cost.** A mend sends the file's whole week, and an owner of 0.9.0 would add it all.
