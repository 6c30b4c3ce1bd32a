# `Navigate` called its own route `closed` after a stop

Status: fixed, and later [with a trail too](vendor-navigate-closed-after-stop-with-trail.md). A tester (a model) saw it once on Malta, and random drives repeated it.

**Seen.** None of 155,000 fresh routes on Malta, Monaco and Porto was `closed` at its start, for all profiles, with stops, `avoid` and 2% of the ways closed.
But 24 of 6,484 that were driven to their end were, each soon after a stop.

**Cause.** The step across a stop can equal a spare turn that is not in use, which reads as a detour that has ended.
[The first fix](guard-navigate-calls-open-route-closed.md) took it for a stop only within 35 m of its junction. A driver who calls seldom is further on,
and one who turns round in the middle of a street never comes there.

**Fix.** It is a stop too for a driver who may be on any later part of the leg, unless an earlier part fits clearly better or the trail leads there.

**Test.** `Navigate.TakesASpareTurnFarBehindTheDriverForAStopThatWasMade`. None of 11,030 random drives is `closed` now.

**Cost.** The driver is placed once more if the route has such a step. If an ended detour came back along the driver's road, one with no heading or trail is taken to have turned round.
