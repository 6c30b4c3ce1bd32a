# A late fix put a driver off the route

Status: fixed. Found by a tester (a model). 0.11.0 has it too.

**Seen.** One fix that came 20 s late, with its true time, gave `off_route` and a best route from 200 m back.

**Cause.** A time that fell counted as a clock that had gone back, and a step with no time cannot hold a driver against a stray.

**Fix.** From feature level 4 on, a fix with an earlier time than the token's leaves the filter as it is. There are two exceptions, both for a clock that has really been put back: the fix puts the driver up to 200 m further along the route, or such fixes have gone on for 30 s by their own times.
The token has one more optional field for the second.

**Test.** `Progress.LateFixesMoveNobodyAndAClockThatIsPutBackIsFollowed`.

**Cost.** A wrong turn in the very moment in which the clock goes back shows up to 30 s later. A run of late fixes that spans 30 s still moves the driver.
