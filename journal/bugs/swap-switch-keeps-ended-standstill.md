# A map switch kept a standstill that had just ended

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** A standstill ended 15 to 25 s before a switch. The trip stayed at 410 s, for 151 s, about a minute longer than with no switch, unmarked.

**Cause.** A new owner replays 30 s to rebuild its tracks, and drops what they report. A rebuilt track says once that its car has got away, and may do so sooner than the old owner did. If only the new one fell in the replay, the car stood on as a ghost until others passed.

**Fix.** A track says it again after the replay.

**Test.** `BrokenFeed.CarsThatPullAwayAsTheMapIsSwitchedLeaveNoStandstill`.

**Cost.** One more report for each replayed car.

**Wrong guesses.** The grace for seals of the first format was blamed first. Scenes with no replay, or one of 8 s, did not show the bug. Ending every such car's wait at the takeover would also have ended those of cars that only move up.
