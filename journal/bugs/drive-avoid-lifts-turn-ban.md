# `avoid` lifted a restriction that a trail had entered

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** The only lawful way on had a toll. With `avoid`, the route made the banned turn.

**Cause.** A metric's barriers did not tell an avoided road from a closed one.

**Fix.** They say which kinds are avoided, and such a road counts as a lawful way on. The driver then has no route, or takes the lawful way off a via way that is itself avoided. `Navigate` goes by the same rule.

**Test.** `PlacingBeforeAToll.AvoidingItLiftsNoBan`. Random calls in Porto then showed that `Navigate` lost the ban where the way off turns round: `PlacingAfterATrail.NavigateKeepsTheBanWhereTheWayOffAnAvoidedRoadTurnsRound`.

**Cost.** A road that is both closed and avoided counts as avoided, so only a call without `avoid` lifts the ban. The same holds if closures shut the driver in with over 1,000 segments.
