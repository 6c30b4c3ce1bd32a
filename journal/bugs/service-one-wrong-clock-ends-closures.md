# One wrong clock deleted closures after a power cut

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** The leader came back two hours ahead, and the third node 15 s late. A closure of one hour was gone.

**Cause, fix and cost.** The same as for [the other wrong clock](store-wrong-clock-ends-overrides.md).

**Test.** `OneWrongClock.EndsNoOverride`.
