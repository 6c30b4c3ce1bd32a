# A matrix timed a pair to a place that it did not list

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A far driver got the time to a place 2.9 km short of a pickup whose lane closes, and `moved` was empty.

**Cause.** A reply has one place for each point, which was that of the departure's slot.

**Fix.** Unless all pairs take one slot, a pair keeps the departure's slot if the later one would move either point elsewhere. `unreachable` is worked out from the final times.

**Tests.** `trip_slots_test`: `test_a_matrix_times_no_pair_to_a_place_that_it_does_not_list`.

**Cost.** Such a pair can differ from the same pair alone. Both are exact under the slot that they name.

From version 7 of placing on, the pair takes the later slot all the same, and the reply lists both places. See [A pair has its own slot](../pairs-own-slot.md).
