# A driver with no heading may take a banned hairpin

Status: fixed. Found by a model while it fixed placing.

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

**Fix.** The importer flags each segment on which a restriction starts with a sharp turn, whether it holds always, at times or via ways.
From such a road, a missing hairpin counts as banned. That alone gave 0.115% on Porto: the changes were real bans. A point on the
junction itself may be on any way in, and now takes one without the flag, which gives 0.083% and 0.072%.

Older maps lack the flag and answer as before, so the version of placing stays. The map's format goes to 3, so that no older node
serves a flagged map by the old rule.

**Measured.** Of 400,000 trips on each map, half of them from within 3 m of a junction, 95 changed on Porto, 87 on Malta and 117 on
Monaco. None lost its route, and none changed on the maps of 0.6.0.

**Tests.** `Placing.ADriverWithNoHeadingAtTheStopLineObeysABanOnAHairpin` and
`Placing.ADriverWithNoHeadingObeysABanOnAHairpinThatHasHoursOrGoesViaAWay`. The audit's own model of placing knows the flag too.

**Cost.** Maps must be built again, and 0.6.0 cannot open the new ones.
