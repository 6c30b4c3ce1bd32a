# A large sender that is always late passes as fresh

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** 100 cars that are 700 s late join 8 prompt ones. Half an hour later their place is not yet old.

**Cause.** Such fixes look like a backfill, and [become usual only after an hour](../quorum-of-drivers.md#history-and-late-feeds).

**Test.** `PlacesTest.ALargeSenderThatIsAlwaysLateShowsWhenItJoinsALivingPlace` is an expected failure.
