# The example refuses an order for a driver's fault

Status: fixed. Found by a tester (a model).

**Seen.** A sound order was refused for good if its only driver was behind a closure, or sent one fix at (0, 0).

**Cause.** Any pickup that no candidate could reach, and any `not_found` of the whole route, counted against the order.

**Fix.** An order is refused only if the route from its own pickup to its drop-off fails. Otherwise it waits.

**Test.** `test_an_order_is_refused_for_its_own_fault_and_not_for_a_drivers`.

**Cost and wrong turns.** Such an order takes one more call in each round that it waits.
