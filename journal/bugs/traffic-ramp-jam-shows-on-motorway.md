# A ramp's jam showed on the motorway beside it

Status: partly fixed. Seen in 3 of 38 replays, and then brought about by a tester (a model) with a ramp 10 m from its
Found by a tester (a model) while testing 0.5.0.
motorway and 8 m of GPS error.

**How it showed.** With a free probe every 30 s, 26 of 41 answers gave the motorway 30 to 160 s of delay.

**Cause.** A slow car counted for its likeliest road, however close the next. Some of the ramp's cars are always on the
motorway by that, and they leave it again before two probes have passed them.

**Fix.** A slow car whose second guess is a ramp does not count, if a probe has driven along that motorway within 90 s.

**Test.** `Ramps.AQueueOnARampLeavesItsMotorwayFree`, and `Ramps.AQueueOnTheMotorwayShowsBesideThem` for the other side.

**Left.** In replays of 36 such queues, wrong answers fell from 447 to 13 of 5,004. With no probe on the motorway, the
jam still shows there. `Ramps.AndAlsoIfNoProbeDrivesTheMotorway` is expected to fail. Setting such cars aside with no passer mended
no more where there were passers, and would lose a standstill of three cars at the very fork. Doubling the doubt that
counts lost 388 of 3,600 answers in real jams on the motorway.

**Cost.** A queue that forms on a motorway beside a ramp can show up to 90 s later under poor GPS.
