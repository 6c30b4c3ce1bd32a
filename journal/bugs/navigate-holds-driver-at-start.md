# Navigate held a driver at the route's start

Status: fixed. Found by the simulated drives, where Malta's wrong answers with a token at early stops had gone from 18 to 83.

**Seen.** All 65 new ones were of one bicycle, which was told the whole route's length for its first 300 m. Most of Monaco's wrong answers with a token began in the same way.

**Cause.** A driver who would be given the route's start now counts as being there, and the token keeps that start on offer while the driver is placed at it. Placing gave that start for fix after fix, so it never lost to the true place.

**Fix.** From feature level 4 on, the start is dropped once a fix lies 100 m from where the route was asked for, and a place 100 m along the route fits about as well.

**Measured.** On 2,000 drives each in Porto and Malta, the wrong answers with a token went from 133 to 68 at early stops and from 34 to 28 under closures. No scene got worse. With Monaco, the clean ones went from 44 to 14 of 626,172.

**Test.** The hard drive 900392 in `drives_test.cc`.
