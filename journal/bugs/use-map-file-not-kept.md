# Replacing the `--map` file killed nodes, or left a cluster that never started

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** `cp` over the file gave SIGBUS. A start on a rebuilt file waited for ever for the served map.

**Cause.** Nodes mapped the user's own file, and kept no copy.

**Fix.** A node copies the file into `DATA/maps`, checks the copy and serves from that. Later starts read only the
header of `--map`. A node with no room for the copy warns and uses the file itself, since a full disk must not keep it
from starting. A hard link had been tried before, and let damage to one node reach all.

**Tests.** `MapFolderTest.ServesTheFirstMapFromACopyThatOutlastsItsFile`. Three tests in `map_switch_test.py` now delete
the copies too, to lose a map as they did before, and `retention_test.py` leaves the first map out of its count, as it
did by its path.

**Cost.** Each node needs the size of the map once more on disk. Nodes on one machine no longer share it in the page
cache, as was already so after a switch. A first start takes as much longer as the copy does.
