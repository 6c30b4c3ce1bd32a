# Gates and toll booths that cars can pass cut the road

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** `barrier=hampshire_gate`, `gate;cattle_grid`, an unstaffed toll booth and a kerb on a crossing with lights
stopped cars.

**Cause.** The whole value was compared with a short list, and opening hours shut every kind of barrier.

**Fix.** Each kind of a list is judged alone. Opening hours apply only where something can be shut.

**Tests.** `Nodes.ThatCarsCanPassCutNoRoad`.

**Cost.** Maps must be built again.

With all of the importer's fixes to tags, hours and restrictions, no trip changed by over a second among 10,000 random
pairs in Porto, 3,422 in Malta and 10,000 in Monaco, at about 20:00 UTC on a Tuesday.
