# Customizing a metric read parts of the map unasked

Status: fixed. Found by a developer (a model), with a test of [far points](lead-far-point-freezes-node.md).

**Seen.** Departures under five small closures raised `kestrel_map_waits_total` by up to 65, all on the customizer's thread. While one such part could not be had, the node customized no other metric.

**Cause.** To plan barriers, `map::Reach` searches until it has a large strong component, which can take it far beyond a region's surroundings. Timed rules and their gates are read all over the map.

**Fix.** Those readers await each segment first (`map/paging/impatience.h`). The customizer gives a page 250 ms, and then puts its part back, behind those that lack no roads. It tries again while a call still waits, so a slow link fails no further call. With all other nodes frozen, departures after a call with `avoid` had timed out, and now take 0.1 s.

Surveys are now dropped after any part that was not finished. An exception used to leave a half-done search in them for the next plan.

**Tests.** `Engine.AMetricWhoseRoadsDoNotComeHoldsUpNoOther`, `Surveys.OfAMapInPartsAwaitEveryRoadThatTheyRead`, and `map_parts_test`: `LaterClosures`.

**Cost.** A part that is put back starts its plan again, and another may wait for one such try. A metric that needs the missing roads still fails at its deadline.

**Not built.** A new thread for each stuck part would need no reader changed, but one closure makes a stuck part of every slot.
