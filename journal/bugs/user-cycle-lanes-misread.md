# Cycle lanes were misread

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A bicycle was walked beside a bus lane, and rode the wrong way on a street with `oneway=-1`.

**Cause.** The rule for lanes ignored `cycleway`, and a lane's `oneway=-1` was taken to mean against the traffic.

**Fix.** A cycle lane, or `oneway:bicycle=no`, opens a direction whatever its motor lanes are for. A lane's `oneway` goes by how the way is drawn.

**Tests.** `Profiles.OneWaysHaveTheirExceptions` and `Profiles.ACycleLanesOneWayGoesByHowTheWayIsDrawn`.

**Cost.** Maps must be built again. The driving side is not known when tags are read, so a lane on one side with no `oneway` counts for both directions of a two-way street.
