# Third copies left other regions with only one

Status: fixed where one copy makes the room. Found by a tester (a model) while testing 0.11.0.

**Seen.** Five query nodes with room for 420,000 segments each held a map of 794,000. After the loss or the drain of one, two of twelve regions had one replica
for as long as they were watched (75 s), while two others had three. The next loss would have stopped their calls. The planner before [one cost](../plans-that-rest.md) left up to six so.

**Cause.** Spare copies went only where there was room, and third copies had filled it.

**Fix.** A third copy with few calls gives way to another region's second one. Only one goes for each, so that its room comes free at once.

**Test.** `TightSpares.AfterALossThirdCopiesGiveWayToSecondOnes` loses each of six nodes, and checks that the plan then rests.

**What stays.** A region keeps one replica if only several third copies together would make room for it, or if those are busy or in another team. A drain does not wait for the second copy.
Ninety simulated clusters of 4 to 7 nodes, with very uneven regions and little room, each lost a node. Of those, 24 were left with both single and third copies before, and 19 after.
None had more single copies than before, and every plan came to rest. On the five real nodes, every region had two replicas within 7 s.
