# After regions were split, no import ended a week's damage

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** Departures stayed degraded after all files had come again.

**Cause.** Each heir of a region has all its sources, but the importer offered nothing to a region in which a file has no road.

**Fix.** A damaged region is told of each lost source that comes again, with or without roads.

**Test.** `test_a_region_that_was_cut_from_a_larger_one_is_mended_by_that_ones_files` in `history_test.py`.

**Cost.** An import reads the manifest once for each region of its profiles.
