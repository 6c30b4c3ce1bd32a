# A branch to the right was told as straight

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** It left a straight main road at 30 degrees, with a service road further right.

**Cause.** [Any branch between two](fare-steps-silent-at-fork.md) was `straight`.

**Fix.** It must also bend under half as much as any other.

**Test.** `Steps.ABranchBetweenTwoIsNotStraightIfAnotherIsStraighter`.

**Cost.** Two branches on one side share their words, as in 0.9.0.
