# A copy of a map could push an ingest node's disk under its reserve

Status: fixed.

**Seen.** Found by a tester (a model) while reading the code of the first start after an upgrade. On a disk with less than
the map's size above the reserve, the node then copied its map and refused batches.

**Cause.** A map was written if its own size again stayed free, which for a map under 512 MiB is less than the reserve.
Staged maps took the same path.

**Fix.** An ingest node leaves the reserve free as well. Without that room it serves from the `--map` file, and a
staged map waits for room.

**Test.** `MapFolderTest.MakesNoCopyInTheReserve`.

**Cost.** An ingest node needs up to 512 MiB more free space to take a map under 1 GiB.
