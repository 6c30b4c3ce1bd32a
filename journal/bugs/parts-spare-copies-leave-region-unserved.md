# Spare copies kept a region from having any replica

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Of six nodes, five could hold the map. The drain of one never ended, and after its loss its region stayed unserved.

**Cause.** `plan_evictions` frees room on one node, with heirs that have room now. Spare copies had filled those.

**Fix.** A deeper search would still miss packings, so there is a last resort, `Repacking`. After 8 s with no keeper for some region, it
gives every region a home, with as many of the largest as possible staying where they are. With none staying that is the packing of
`have_room_for`, so it succeeds whenever that does. A copy in the way goes once another serves. The other rules rest until every region has
a keeper.

**Test.** `tests/cluster/tight_room_test.cc` loses, and drains, each of six nodes at five sizes.

**Cost.** Where regions must swap between full nodes, the smallest is unserved while it moves. That is done only to end an outage. A drain
that would need it waits, and meanwhile no copies move for load.

`TightDrain.EndsThoughTwoFullNodesMustSwapRegions` is the expected failure for such a drain.
