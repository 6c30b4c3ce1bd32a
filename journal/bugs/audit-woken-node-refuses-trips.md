# A query node that wakes from a long pause refuses a few trips

Status: open. Found by testers (models) in the promise check, seeds 1205 and 1304.

**Seen.** Six and two trips through the C++ library got `resource_exhausted` just after a query node woke. In the second run it had been frozen
for 135 s, and 26 other calls were refused 1.0 to 1.4 s after it woke.

**Cause.** Not confirmed. The calls that waited in its sockets probably look like an overload.

**Tried.** Twelve tries to repeat it on its own did not show it.

**Test.** None yet. `tests/promises` reports it as L3 when it shows.
