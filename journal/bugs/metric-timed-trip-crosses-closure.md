# A departure crossed a bridge ten minutes before it opened

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** The way round took half an hour, and the answer was 1.7 minutes over the closed bridge. Arrivals did the same backwards.

**Cause.** The middle of the long way round chose the slot, whose own trip was so short that it never got to that slot.

**Fix.** The middle's slot answers only if its trip is under way in it. Otherwise the first slot does. `verify` has the same rule, written apart.

**Tests.** `trip_slots_test`: `test_no_trip_crosses_a_bridge_that_is_closed_throughout_it`.

**Cost.** Such a trip goes round, where waiting for the bridge might be quicker.
