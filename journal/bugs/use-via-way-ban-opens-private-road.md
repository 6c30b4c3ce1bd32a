# A restriction via a way let through traffic into a private road

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** With a restriction from a private road via a public street, trips to that street cut through the private road.

**Cause.** The restriction's copy of the street is reached only from the private road, so it counted as a place behind
it.

**Fix.** A restriction's copy counts as reached if its original is, for private, destination-only, timed and service
roads.

**Tests.** `RatRuns.AreNotOpenedByARestrictionViaThePublicStreetBeyond`.

**Cost.** Maps must be built again.
