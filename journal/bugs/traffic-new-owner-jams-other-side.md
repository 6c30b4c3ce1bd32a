# A new owner can jam the other side of a two-way road

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** Twelve cars with no heading halt 5 s before a takeover with only a summary. The free side then has 2.5 km/h. After a stand of 20 s it stays free.

**Cause.** They have stood [too briefly for a seal to have their places](../driver-key.md#a-wrong-guess), and the new owner hears them only standing.

**Test.** `BrokenFeed.CarsThatHaltJustBeforeATakeoverLeaveTheOtherSideOfTheRoadFree` is an expected failure.
