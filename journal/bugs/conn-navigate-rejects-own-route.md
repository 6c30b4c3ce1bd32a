# `Navigate` told a driver to change to the route that they had

Status: fixed. Found by a tester (a model).

**Seen.** In Porto, 13 of 3,000 drivers who had not moved got `off_route`, with `best` the same route. It also happened with a heading. Others got a `best` of 335 s where `Route` gave 226 s, or a `current` of 329 s for 459 s.

**Cause.** `Route` and `Navigate` place a driver by different rules, and three things went wrong between them:

- `Route`'s start counted only if it was near, or shunned a nearer road.
- A start at a segment's end was taken for the mouth of a motorway that the driver had entered, even if the route came there only after a loop.
- The heading that a driver borrows from the route could put `best` on a third road.

**Fix.** A driver is not off a route on whose first segment `Route` would start. The mouth counts only if the way from it is about straight. With a borrowed heading, `best` starts on the route or where `Route` does.

**Test.** `Navigate.KeepsTheRouteOfADriverWhoIsFarFromItAndHasNotMoved` and `TimesADriverBesideAMotorwayFromOnePlace`. Of 9,000 random drivers in Porto, 79 were rejected or over 15 s off `Route`'s time. One is left, by 19 s: that fix may well be on the motorway that the route enters.

**Cost.** A driver who is off the route and sends a trail is placed once more.

**Tried.** Always starting `best` on the route made it differ from `Route` beside a shut-in road, which a test forbids.

**A lead that did not hold.** A stop given twice was suspected to make an open route `closed`. That was seen neither on drawn maps (`KeepsARouteWithARepeatedStopWhileRoadsAreClosed`) nor in 5,000 tries in Porto.
