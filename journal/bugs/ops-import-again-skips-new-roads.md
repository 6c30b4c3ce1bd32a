# Importing again taught a new map's roads nothing

Status: fixed. Found by a tester (a model).

**Seen.** The command reported 3,650 rows as used, and 500 m of a new village at 8 km/h took 72 s.

**Cause.** A week lists its sources for the whole region, and a switch hands that list on, also to roads that never learned from them.

**Fix.** In a cluster that has switched, the importer learns known files again, and offers the roads that have under nine tenths of the passages in them. That offer has a source of its own, so it too counts once.

**Test.** The two tests `*_imported_again_for_a_new_maps_roads` in `history_test.py`.

**Cost.** Such a repeat matches its probes up to twice. A new road that already has more passages of its own takes none.

Forgetting the sources at a switch was rejected, as the old roads would count a file twice. A list for each road would not have mended the weeks that 0.9.0 carried.
