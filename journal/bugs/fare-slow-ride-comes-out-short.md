# A slow ride came out short

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** Bicycles at 3 to 4 km/h in Monaco came out 7 to 10% short, some with a confidence of 1.

**Cause.** Over one step, noise hid the creep, so it was folded as a stand. And the search took a slow drive away from its road for GPS error, of up to 340 m.

**Fix.** A cluster that goes on steadily over 15 s is no stand. Beyond an error of 120 m and three accuracies, the car is found anew. Of 300 simulated rides, 24 were over 5% short, and now 2 are.
Looking over 25 s failed on hairpins. Only taking the marks off such far fixes listed a gap, but left the length wrong.

**Tests.** `Creep.RoundAHairpinIsNoStand` and `Fare.ListsASlowDriveAwayFromTheRoads`.

**Cost.** None was seen on simulated stops.
