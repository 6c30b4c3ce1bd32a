# A trail that turned onto a via way was not always bound

Status: fixed. Found by a tester (a model). 0.9.0 has it.

**Seen.** With no GPS error, 30 of 100 drivers were sent through the banned turn: those 22 to 46 m past the corner, and those whose trails began just before it.

**Cause.** `match::as_entered` used `match_trip`, which takes a fix beyond a corner at either end for a spike.

**Fix.** `segments_along` follows both ends, and leaves out only the spikes between them.

**Measured.** Of 55,000 simulated trails on San Francisco's via ways, 603 miss their restriction, down from 683. Those that are bound wrongly went from 297 to 299.
Of the misses with no GPS error, nearly all that were read begin or end within 10 m of a junction.

**Tried first.** With no tidying at all, trails with a wild fix were wrong 169 times, up from 142. A trip's whole tidying with the ends put back left 657 misses.

**Test.** `PlacingAfterATrail.ACornerAtEitherEndOfItBindsTheDriver`.
