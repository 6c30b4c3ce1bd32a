# In a split, snapshots move on at a side that cannot hold the whole map

Status: open. Found by a tester (a model) in the check of the promises: `--seed 3103 --faults minority:22 --calm 21 --seconds 200` broke L3.

**How it shows.** Five query nodes worked in teams of two. A split left two of three ingest nodes with one query node, which had room for
10 of the 14 regions. The C++ client reached every node. From about 10 s into the split until its end, 1,436 of 2,034 matching calls
failed, in 2 of 2 runs. None failed with teams of one, with two query nodes on that side, or on 0.5.0. No answer was wrong.

**Cause.** It is a cost of [letting any one voter pass a switch](service-minority-loss-freezes-answers.md). The side with the ingest
majority moves on. One answer from there raises the client's floor above all that the holders of the other regions can get.

**Why it is not fixed.** That side cannot tell the split from the death of the other query nodes, in which case it must move on, so that
closures and batches reach the regions that are left. Once a client has seen the newer snapshot, an answer from the other side would go
back. So one of the three has to give, and it is these calls. Waiting longer before such a switch was weighed, and not built: it only
moves the failures to longer splits, and holds closures back for as long when the nodes are really dead.

**Test.** `tests/end_to_end/split_map_test.py` has the expected failure.
