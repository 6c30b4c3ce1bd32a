# A blocked motorway was free flow if a ramp beside it flowed

Status: open. Found by a tester (a model) while trying to break [the fix for ramps](traffic-ramp-jam-shows-on-motorway.md).
It is older than that fix.

**How it showed.** Twelve cars stood on a motorway for minutes, and others drove by on a ramp 7 to 20 m away. Answers
gave 3 to 6 s of delay in place of 1,415 s, or flickered between the two.

**Cause.** Many of the ramp's cars are matched to the motorway, above all those that drive faster than the ramp's free
flow. They counted as sure passers there, so the standing cars were taken to be on the shoulder.

**Test.** `Ramps.AFreeRampHidesNoStandstillOnItsMotorway`.
