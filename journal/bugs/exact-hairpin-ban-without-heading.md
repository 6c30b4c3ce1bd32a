# A driver with no heading may take a banned hairpin

Status: open. Found by a model while it fixed placing.

**How it shows.** A source with no heading, 1 m before a junction, takes a banned turn of over 140 degrees. From 4 m it
does not. It is what is left of [a driver who passed bans](use-driver-jumps-barrier.md).

**Cause.** Such a car may as well be on another way in that is at most 2 m further off, and gets that way's turns. Turns
that its own road lacks are taken out again. But a map does not say why a turn is missing, and most missing hairpins are
not banned by any sign: two carriageways merge there, and a GPS error of a metre decides which one the car is put on.

**Attempts.** Each was measured by `GpsNoise`, whose limit is 0.1% of times changing by over 30 s when a source with no
heading moves by 3 m.

| Rule | Porto | Malta |
|---|---|---|
| No other way in counts | 0.175% | 0.125% |
| It gives no turn that the car's road lacks | 0.115% | 0.075% |
| The same up to 170 degrees | 0.115% | 0.072% |
| The same up to 140 degrees, which was kept | 0.088% | 0.072% |

Telling a restriction from a want of room needs a new section in the map file.

**Test.** `Placing.ADriverWithNoHeadingAtTheStopLineObeysABanOnAHairpin` is expected to fail. A heading avoids the bug.
