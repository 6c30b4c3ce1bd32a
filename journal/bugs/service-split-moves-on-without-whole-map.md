# In a split, snapshots move on at a side that cannot hold the whole map

Status: fixed as far as it can be. Found by a tester (a model) in the check of the promises: `--seed 3103 --faults minority:22 --calm 21 --seconds 200` broke L3.

**How it shows.** Five query nodes worked in teams of two. A split left two of three ingest nodes with one query node, which had room for
10 of the 14 regions. The C++ client reached every node. From about 10 s into the split until its end, 1,436 of 2,034 matching calls
failed, in 2 of 2 runs. None failed with teams of one, with two query nodes on that side, or on 0.5.0. No answer was wrong.

**Cause.** It is a cost of [letting any one voter pass a switch](service-minority-loss-freezes-answers.md). The side with the ingest
majority moves on. One answer from there raises the client's floor above all that the holders of the other regions can get.

**Why the nodes cannot mend it.** That side cannot tell the split from the death of the other query nodes, in which case it must move on, so that
closures and batches reach the regions that are left. Waiting longer before such a switch was weighed, and not built: it only
moves the failures to longer splits, and holds closures back for as long when the nodes are really dead.

**Fix.** The client can tell, as the others answer it. Once a node with no lease has answered for a region that has no replica in its view, the C++
client holds back any answer from a newer snapshot, and puts the call to the nodes that the view has lost. Its floor then stays where they can
meet it. If they fail the call, it takes the first answer and moves on. In the same case no call failed during the split, and 12 did as it healed. In four splits of the
check with that seed, the library failed 80 matching calls, all in the two seconds in which one healed.

**Its answers were not degraded.** They had `noLease` and their age, but the client knew of a newer snapshot, and they lacked its closures. It now degrades every answer with no lease from before a snapshot that it has held back, and fails it
under `refuseDegraded`. Moving on at the first new override was weighed: a closure anywhere would then cost the client all of the other side's regions.

**What cannot be mended.** An answer with the closure names a snapshot that the other side cannot get, and no later answer may name an older one. So the closure and the other side's regions exclude each other.
A client that has seen the newer snapshot cannot go back, so it is refused for the other regions until the split heals. That is any client
but the C++ library. It is that one too if it has not called for such a region in the last minute, if a receipt or its caller raises its floor, after
one call that the other side fails, and after 10 minutes, when it forgets the lost nodes.

**Tests.** `HoldoutTest.*` and `Client.DegradesAnswersOnceItHasHeldANewerSnapshotBack`. `tests/end_to_end/split_map_test.py` has the expected failure.

**Cost.** In such a split, that client's answers age in every region and lack newer closures, as all did in 0.5.0. Its calls with `refuseDegraded` fail. Calls for the regions of the side that moves on are
worked out twice. When the other side is lost, calls take up to three quarters of their deadline, once.
