# A standstill was lost after a restart of its owners and a map switch

Status: open. Found by a model, in the simulation.

**Seen.** With [orders witnessed](plain-cp-over-own-files.md), seed 4 of `MapSwitch.AStandstillOutlastsARestartOfItsOwnersAndASwitch` fails, and 29 other seeds pass. Before that batch of fixes 90 of 90 passed.
All four blocks of one old region go from 4 to 36 km/h within 30 s of the switch, and stay there while the cars stand. The log has no warning.

**Cause.** Not found. The change touches no traffic code, but its calls shift the seed's random numbers. A guess: that region's restarted owner had lost its standing cars before the switch.

**Tried.** Nothing yet.
