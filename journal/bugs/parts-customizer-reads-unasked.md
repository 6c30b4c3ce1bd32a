# Customizing a metric reads parts of the map unasked

Status: open. Found by a developer (a model), with a test of [far points](lead-far-point-freezes-node.md).

**Seen.** Departures under five small closures raised `kestrel_map_waits_total` by up to 65. Backtraces put every wait on the customizer's thread, and none on one that serves calls.

**Cause.** To plan a closure's barriers, `map::Reach` searches depth first until it has a large strong component, which can take it far beyond a region's surroundings.

**Effect.** By the code, a node that gets no part of the map from any other then customizes nothing more until it does. Its calls for new metrics fail at their deadlines, and live calls go on.

**Not tried.** What the search reads cannot be asked for beforehand. It would have to ask at each step, and give the part up when a page is missing.

**Test.** `map_parts_test`: `LaterClosures`, as an expected failure.
