# A new owner loses the half hour under way

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** Ten cars drive a street, and its region changes owner within the same half hour, with a whole checkpoint. The week learns nothing of them.

**Cause.** A lesson is in no seal or checkpoint until its half hour ends. See [where the week lives](../week.md#where-the-week-lives).

**Test.** `BrokenFeed.ANewOwnerLearnsTheHalfHourUnderWay` is an expected failure.
