# A burst just after a map switch became the usual volume

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A town with a steady feed was degraded after a burst in the first minute on a new map.

**Cause.** Every living place forgot its usual volume at a switch, and took its first minute as usual.

**Fix.** A place well inside its new region keeps its usual volume, so a collapse shows there too. At the edges, where
the region hears another share, the old volume is the most that the first minute may teach. A new cluster's
[first minute](traffic-first-minute-burst-becomes-usual.md) and [the next ones](traffic-second-minute-burst-becomes-usual.md) had bugs of their own.

**Tests.** `PlacesTest.ABurstJustAfterASwitchOfMapsDoesNotBecomeUsual`,
`PlacesTest.ACollapseJustAfterASwitchOfMapsShows`.

**Cost.** A region that only touches a place may keep its speeds there unchanged for the first minute.
