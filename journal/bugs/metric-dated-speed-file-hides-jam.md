# A speed file with a start hid a jam from departures

Status: fixed, probably by 242f974e. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** A call with no departure got a jam's 535 s. With a departure of that very second it got the file's 216 s.

**Cause.** A slot took a file with a start for a set speed.

**Fix.** Slots [rank overrides as live speeds do](../layers.md).

**Test.** `WeekAtLevelTwo.ASpeedFileHoldsWhileItLastsAndAJamFadesIntoIt`.
