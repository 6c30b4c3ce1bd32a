# A blocked motorway was free flow if a ramp beside it flowed

Status: fixed. Found by a tester (a model) while trying to break [the fix for ramps](traffic-ramp-jam-shows-on-motorway.md).
It is older than that fix.

**How it showed.** Twelve cars stood on a motorway for minutes, and others drove by on a ramp 7 to 20 m away. Answers
gave 3 to 6 s of delay in place of 1,415 s, or flickered between the two.

**Cause.** Many of the ramp's cars are matched to the motorway, above all those that drive faster than the ramp's free
flow. They counted as sure passers there, so the standing cars were taken to be on the shoulder.

**Fix.** A pass says how far to the side of the road its fixes lay. `Ramps` turns that into odds for the road against
its ramp. While at least two more cars are held up on the road than on the ramp, a pass counts only if its own odds are
sure, or if those of the latest passers outweigh the held cars.

**Test.** `Ramps.AFreeRampHidesNoStandstillOnItsMotorway`.

`Ramps.CarsOnTheShoulderBesideOneAreNoJam` tests the other side.

**Not done.** Doubting a pass while the matcher still has a guess on the ramp was rejected on paper. The matcher charges for
speeding at every fix, so it soon drops that guess.

**Cost.** Each segment of a motorway or trunk road takes one search for a ramp, at its first pass. Only the nearest ramp
counts, and no other kind of road.
