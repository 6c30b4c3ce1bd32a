# A silent jam outlasted the cars that drove through it

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** Six cars stood in the middle of a segment of 800 m and fell silent. Eight then drove through that place, and ended their trips 200 m on. The road kept all 215 s of delay.

**Cause.** Only a drive along a whole segment counted as getting through.

**Fix.** A car that stays on one segment reports a partial pass every 10 s. It counts as a passer if it went through every place on that segment at which a held car fell silent (`SilentPlaces`). The floor takes it for each silent car that it passed.
It does not count while a held car on the segment is still heard. Otherwise a driver on the way to that queue would seem to have overtaken it.

**A wrong guess.** At first a passer had to have set off after the cars were last heard, and half of the tester's roads stayed jammed. It now has only to reach their place after that.

**Cost.** The reports wait for the next review, which reads the spells once more.

**Not covered.** A motorway with a ramp beside it, poor GPS, and passers who are slow enough to be held up themselves.

**Tests.** `Passers.TwoWhoDriveThroughASilentJamEndItWhereverTheirTripsBeginAndEnd` and `Passers.WhoStopShortOfASilentJamDoNotEndIt`.
