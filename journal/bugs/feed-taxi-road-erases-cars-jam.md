# Taxis on their own road cleared and made the cars' jams

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Ten cars stood in a street, and taxis drove by on a road of their own, 35 m away. The cars' 393 s fell to 90 s.

**Cause.** Every taxi's fix also went to the cars' regions. Those lack the taxis' road, so the fix was matched to the street.

**Fix.** The intake, `history import` and `evaluate` keep a taxi's fix from the cars if the taxis' nearest road is nearer than any of the cars'.

**Tests.** `ProfileRoads.ATaxiOnARoadOfItsOwnSaysNothingOfTheStreetBesideIt`.

**Cost.** Two look-ups for each taxi's fix, on maps with the taxi profile; not measured. Each fix is judged alone, so one that errs by over half of the gap still counts for the wrong road.
