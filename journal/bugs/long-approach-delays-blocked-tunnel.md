# A blocked tunnel shows late after a long approach

Status: open. Found by a tester (a model). It is what [the faster proof of a blockage](traffic-jam-between-sparse-fixes-unseen.md#in-two-minutes) leaves.

**Seen.** With the last junction 500 to 700 m before the mouth, a blockage took 160 to 225 s to show. With one at 200 m it took 90 s.

**Cause.** The proof reads cars that have passed a whole segment within 30 s of the mouth. Nobody is heard to pass the last one, as that ends where cars fall silent, and if it takes 30 s no other is read. No fix was tried.

**Test.** `Tunnels.OneAfterALongApproachShowsItsBlockageInTwoMinutesToo` is expected to fail.
