# A row for a one-way road was taken for the opposite one

Status: fixed.

Found by a tester (a model) while loading speed files.

**Seen.** Two one-way roads join the same two nodes, a straight one and a bent one that runs the other way. A row or a path
that named the bent one by its ends was refused with "the road is one-way, the other way".

**Cause.** The road that has the nodes side by side was preferred before it was asked which road can be driven that way.

**Fix.** That is asked first. On a one-way loop, two neighbours in the wrong order still do not mean the rest of the loop.

**Test.** `NodeFinder.TakesTheRoadThatCanBeDrivenFromTheOneNodeToTheOther`.

**Cost.** A row that was meant for the straight road, and has its nodes in the wrong order, now applies to the bent one.
