# Through the C++ library, an overload refused trips before large calls

Status: fixed. Found by a tester (a model) while overloading two query nodes with `load --dispatch`.

**Seen.** In three runs, 6%, 45% and 61% of trips and routes got `resource_exhausted`, and no large matrix did. No matching call failed.

**Cause.** The client holds trips back, so the nodes seldom count as overloaded, and it never held back a large call.

**Fix.** For a second after a client's thread has refused a trip in an overload, it refuses large calls to the same nodes. Refusals do not count during a stall of
those nodes, or for 700 ms after it. With two query nodes on one core and twice the trips that they serve, 28 of 32 large calls were refused, and none before.

**Tests.** `ManyTrips.NoLargeCallIsSentWhileTripsAreRefusedUnsent`. For the opposite case, `ButOneIsSoonAfterTheOverload` and `AndLargeCallsRideOutAStallThatCostsTrips`.

**Cost.** Large calls fail in such an overload, where they were answered. A client cannot tell that another's trips are being refused.
