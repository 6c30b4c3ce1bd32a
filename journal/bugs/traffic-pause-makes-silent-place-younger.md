# A pause of a region's owner was taken off the age of a silent place

Status: fixed. Found by a tester (a model) while pausing a traffic node just before a round of seals.

**Seen.** After four pauses of 15 s, a place whose last fix was 148 s old had an age of 104 s, so answers were marked degraded too late.

**Cause.** An owner learns the calendar from requests for seals. One that had waited in its socket looked like a step back, and the next like a step
forward, which is kept off the evidence's age. Every jitter added up in the same way.

**Fix.** `OwnerClock` takes a step back only once a later request bears it out. A rise is a step only if it is over a second, and an earlier reading was borne out.

**Tests.** `HeldUpRequests.AreNoStepOfTheCalendar` and `OwnerClock.FollowsAStepForwardAtOnceAndOneBackAtTheSecondRequest`. They test the rule alone. The
tester's cluster now gives 149 s for 149 s.

**Cost.** A real step back reaches an owner one request later. A step forward before an owner's second request ages its evidence, as one between two owners does.

**A lead that was no bug.** After a restart of all nodes, `Owner::date_fixes` can use an offset from a request that was held up. But the age is sent as of that request's
arrival, and the leader counts it from when it sent the request, so the delay cancels. In 38 simulated restarts with owners paused for 3 or 8 s and a feed 100 s late, no age was under 100 s.
