# A batch did not wait for a call's floor

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A call whose floor was the next snapshot got `unavailable` at once.

**Cause.** Eight was added to an id, which is a time and no count.

**Fix.** A floor is in reach if it is the id of a time within 10 s.

**Tests.** `batch_test`: `test_it_waits_for_a_calls_floor_but_one_out_of_reach_fails_alone`.

**Cost.** None.
