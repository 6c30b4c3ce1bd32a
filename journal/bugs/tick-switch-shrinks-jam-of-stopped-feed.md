# A map switch took three quarters off a standstill whose feed had just stopped

Status: fixed. Found by a tester (a model). It came with the rule that a stopped feed's jam does not grow; 0.9.0 overprices the jam instead.

**Seen.** The feed stopped 40 or 60 s before a switch to a map with more side streets on the jammed road. A trip of 429 s became 223 s, unmarked. Free flow is 151 s.

**Cause.** Each part of a cut segment got its speed, so the delay was spread by length, while the queue stood on one short part. Jams are held and capped segment by segment.
That part was capped at its share, and the others eased off. [With the others held, the delay counted twice](tick-switch-doubles-unheard-standstill.md).

**Fix.** The carried cars are judged on the new map, and the old delay is shared among the parts as theirs is. No part gets over 1.5 times what its cars show, or more than the lowest speed can hold.
The rest, such as a vendor's speed, stays spread.

**Test.** `CutJams.AStandstillWhoseFeedHasStoppedKeepsItsDelay`.

**Cost.** A region with a cut jam builds its tables of jams twice at the switch. That was not timed.

**Left.** By reading, delay does not move between parts that lie in different regions.
