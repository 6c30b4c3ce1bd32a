# An empty ramp hid a standstill in the motorway's nearest lane

Status: fixed. Found by a tester (a model) while trying to break [the fix for ramps](traffic-ramp-jam-shows-on-motorway.md), which
caused it. No release had it.

**How it showed.** Five or twelve cars stood 3.5 to 7 m off a motorway's line, towards an unused ramp 7 to 12 m away. In 6 of 16 scenes
the answer was 1 to 3 s of delay.

**Cause.** A line counted as on the ramp once its fixes lay just over half way there. But all of its cars share their lane's offset.

**Fix.** Unless most of its cars are matched to the ramp, it must lie 70% of the way there, beyond doubt. And no line is set aside
where the motorway's passers have stopped coming. In replays with cars 60% of the way there, missed answers fell from 10 to 18% to under 1%.

**Tests.** `Ramps.NorDoesAnEmptyOneHideAStandstillInTheLaneNextToIt` and `Ramps.NorDoesAQueueOnOneIfTheMotorwayHasStoppedFlowing`.

**Cost.** A ramp's queue that cars enter at speed shows on its motorway in 1.7% of answers, in place of 0.6%.
