# Through the C++ library, an overload refuses trips before large calls

Status: open. Found by a tester (a model) while overloading two query nodes with `load --dispatch`.

**Seen.** In three runs, 6%, 45% and 61% of trips and routes got `resource_exhausted`, and no large matrix did. No matching call failed.

**Cause.** The client holds trips back, so the nodes seldom count as overloaded, and it never holds back a large call.

**Why it is not fixed.** The client could refuse large calls while it refuses trips. But it also refuses trips after a stall, which large calls ride out
today. That was not tried.

**Test.** `Split.NoLargeCallIsSentWhileTripsAreRefusedUnsent` is expected to fail.
