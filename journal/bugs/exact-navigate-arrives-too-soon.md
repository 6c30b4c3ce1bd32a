# Navigate said that a driver had arrived, though the route went on through a closure

Status: fixed. Found by a tester (a model) while driving old routes under new closures. It showed once.

**How it showed.** A route on Monaco starts in a tunnel, climbs, and ends on the street above. A driver in the tunnel was told that
4 m were left and that there was no problem, with a closure 3 m ahead. It took 86,000 calls near closures to see it again.

**Cause.** The place where the fix snapped won over every other place on the route. Snapping favours a street over a tunnel, a ferry
or an island, so the driver was put on the later pass. All between the two went unchecked, and was left out of the time.

**Fix.** An earlier pass wins if it fits the fix and its heading within 3 m as well, whatever the kind of road. Passes are over 70 m
apart along the route. A caller that leaves out `segmentsPassed` no longer has the earlier pass once the driver has gone round.

**Attempt.** With a margin of 10 m, 7 exact fixes of those calls got `closed` for a closure that lay behind the driver.

**Test.** `Placing.NavigateDoesNotTakeADriverForArrivedWhereTheRoutePassesItsEnd`.

**Cost.** A caller that sends the whole route every time gets the earlier pass's time and problem, where two passes lie on top of each
other and run the same way. That was 1 of the 86,000 calls.
