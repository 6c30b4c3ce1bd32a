# A turn onto a trunk road was told with the other side

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** A link ended at a right angle on a two-way trunk road. Turning right was `merge slight left`, and turning left the reverse. Malta had 14 such steps in 1,000 routes.

**Cause.** Every link onto a fast road was a merge, whose side is the mirror of its bend.

**Fix.** It is a turn if the fast road can be joined another way too, or if a trunk road is met at 50 degrees or more.

**Test.** `Steps.ALinkThatEndsOnATwoWayTrunkRoadIsATurn`.

**Cost.** None.
