# Each map switch multiplied a part of the seals

Status: fixed. Found by a tester (a model) by switching and rolling back a healthy cluster.

**Seen.** With 3,000 drivers the largest seal grew from 16 kB to 3.7 MB in nine switches. The eleventh did not finish.

**Cause.** A new region took the lists of every old region near it, end to end, and the next switch copied the copies.

**Fix.**
- Ended spells of one driver that overlap are merged at every restore, so a swollen seal shrinks too.
- A patch's lasting pace is the mean of the old regions', with the largest of their weights.
- A driver's spells on two sides of a border become one, and a segment gets one gate.
- An overdue car goes only to the region where its tunnel begins.
- A region takes the heard times of only the squares that it is near.

**Test.** `ManySwitches.*`, `ManySwitchesAtABorder.*`. In the same case, the largest seal now stays under 50 kB for 12 switches.

**Cost.** A patch that regions had split loses some weight. Weights, spells and overdue cars that 0.7.0 has multiplied
are left to fade or lapse. Known drivers and ended spells have no place, so each switch still hands them to the
neighbouring regions. A region holds each once, until it is too old.
