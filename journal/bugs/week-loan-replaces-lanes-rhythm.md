# The cars' week replaces the rush hour of a taxi lane nearby

Status: fixed in 0.11.0, by [a table of plain sums](../week-table.md). The tests below now pass, and `WeekScenes` covers the kind. Seen once by a tester (a model), and then shown by a unit test.

**Seen.** Importing cars on a neighbouring road changed a taxi lane's times from 128 and 360 s to 295 and 182 s. In the test, a lane that takes three times free flow in its rush gets 1.24 times all day.

**Cause.** A week has one rhythm for the roads of a kind and direction in a square. A loan gives it the cars', and the lane keeps only its mean.

**Why it stays.** No one rhythm is right for both roads. Keeping the lane's, or blending the two, would move the error to the roads that taxis share with cars, which are far more.
Lanes need rhythms of their own. That changes the stored week, its imports, its way to another map and what old nodes read, and was not built.

**Test.** An expected failure in `JoinedWeek.ALaneKeepsItsOwnRushBesideABorrowedRoad`.
