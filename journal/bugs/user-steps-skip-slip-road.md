# A slip road off a street had no step

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** 51 of 981 routes in Porto left a road without a word.

**Cause.** Ramps were told only beside a motorway or a trunk road.

**Fix.** Elsewhere a slip road is a `turn`, with its side.

**Tests.** `Steps.ASlipRoadOffAStreetIsTold`.

**Cost.** None was seen.
