# A late fix right after a change of route put the driver off the route

Status: fixed. Found by a tester (a model). 0.11.0 has it too.

**Seen.** The first fix on a new route came 20 s late, with its true time. `Navigate` answered `off_route`, with a best route from 200 m back.

**Cause.** [The rule for late fixes](t-clients-late-fix-misleads-navigate.md) held only for a token that `Navigate` had already followed. The token of a new route has the time of its first point too, but that was not used.

**Fix.** The rule holds for every token that has a place and a time.

**Test.** `Progress.ALateFixMovesNobodyOnANewRoute`.

**Cost.** If a route's first point has its `unixMs` from a clock that is ahead of the phone's, a wrong turn at the very start shows up to 30 s later.

**Not covered.** A `best` that is planned while the fix is a stray or late starts from the driver's place on the route, which has no time. By reading, a late fix right after that still moves the driver.
