# No jam showed on a road that lay 28 m or more beside its mapped line

Status: fixed. Found by a tester (a model) while trying to break
[the rule for car parks](traffic-kerb-stops-show-as-standstill.md), which caused it. No release had it.

**How it showed.** A delay of 290 s was answered as 4 to 67 s.

**Cause.** Every car over 24 m from its road was taken to be in a car park.

**Fix.** A car that has driven 200 m that far from the line is on the road.

**Test.** `PlainJams.AQueueShowsOnARoadThatLiesBesideItsMappedLine`.

**Failed attempt.** Going by a car's last fast leg alone failed `PlainJams.CarsInACarParkBesideTheRoadCostNothing`.

**Cost.** A car park at the end of a long drive that the map lacks, beside a road, counts as that road, unless
[others drive on its line](traffic-kerb-lane-jams-free-road.md).
