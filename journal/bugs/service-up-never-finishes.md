# `kestrel up` waited for a third replica that could not come

Status: fixed. Found by a tester (a model) while testing 0.5.0.

`up` demanded three replicas of each region, counting drained nodes and ignoring memory, and after ten minutes ended a
working cluster. The planner now says how many each region is due (`ReplicaSet::replicas_due`). `up` waits until every
query node is in the plan and every region has that many, and prints the problems that remain.

Tests: `test_it_comes_up_with_a_drained_node` and `test_it_comes_up_with_room_for_fewer_than_three_replicas` in `up_test.py`.
