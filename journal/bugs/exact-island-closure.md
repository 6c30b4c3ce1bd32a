# One closure on an island ended every trip on it

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Closing the road between two towns of 728 segments, on an island, banned every turn there and moved its
pickups over the sea.

**Cause.** A segment counted as joined if it reached 1,000 others. Neither half did any more, so all of the island was trapped.

**Fix.** A network is a strong component of 1,000 segments. Where roads that hung together are left with none, their largest piece
is one, and so are pieces of the same size (`map/open_ground.h`). This also replaces the special case for small maps.

**Tests.** `Islands.TheLargestPieceStaysANetwork`, and the `Reference` tests.

**Cost.** Islands under 1,000 segments now follow the same rule as the mainland. A smaller piece that is shut in has its drivers
led out and its pickups moved, where it used to be left alone.
