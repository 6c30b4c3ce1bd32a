# A standstill faded under poor fixes that had no speed

Status: partly fixed. Seen in replays as a flicker, and shown on a cluster by a tester (a model) while trying standstills with other phones.
Found by a tester (a model) while testing 0.5.0.

**How it showed.** Ten standing cars with 15 m of error were free flow after about ten minutes.

**Cause.** A phone with no speed is ignored once its error seems to be over 20 m. The estimate of that error wanders, so
one car after another seemed to fall silent.

**Fix.** A car that has stood for 70 s goes on being reported while it stays where it is.

**Test.** `PlainJams.AStandstillLastsUnderPoorFixesThatHaveNoSpeed`.

**Left.** Phones with no speed whose error seems to be over 20 m from the start make no jam.
`PlainJams.AStandstillShowsUnderEvenPoorerOnes` is expected to fail.

**Failed attempt.** Reporting such a car once it has stayed within three errors for 70 s showed those standstills. But
such phones are never sure to have passed, so cars at a kerb became a standstill of 1,400 s without end.

**Cost.** None was measured.
