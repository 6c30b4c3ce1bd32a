# One wrong clock ended every override, if a third node was away

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** After a power cut two nodes of three came back, one a day ahead. Every override ended for good. With the clock
a day behind, a closure that was set through that node never showed.

**Cause.** Between two readings the calendar took the node's own, and both the end and its date rested on that.

**Fix.** `Calendar::bounds` gives the time that a majority of all voters' clocks has passed, and the time that a
majority has not. Overrides end by the first, and are dated by the second. If the two are over a minute apart, setting
one is refused, since it could last a day too long. A wrong reading of a node that has gone is dropped, so that it cannot
make a majority with a clock that goes wrong later.

**Tests.** `OneWrongClock.*` and `Chaos.TheLastAcknowledgedOrderWins`.

**Cost.** While one node of three is away and another's clock is over a minute wrong, no override can be set. If that
clock is behind, overrides end late. As the leader, that node [still goes by its own clock](wrong-clock-of-two-rejects-probes.md).
