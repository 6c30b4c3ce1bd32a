# `kestrel up` waited ten minutes and never said that the map was missing

Status: fixed. Found by a tester (a model) while upgrading a folder of 0.5.0.

**Seen.** The map file had been built again, and 0.5.0 kept no copy of the old one. `up` said only that no regions were placed.

**Cause.** It looked at the placement before it looked at the map.

**Fix.** It names the map that no node has, and the commands that recover. The changelog says to start once before rebuilding.

**Test.** `tests/end_to_end/lost_map_test.py`, which also follows the advice.

**Cost.** None.
