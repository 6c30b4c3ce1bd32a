# A standstill faded under poor fixes that had no speed

Status: fixed. Seen in replays as a flicker, and traced by a tester (a model) while trying standstills with other phones.

**How it showed.** Ten standing cars with 15 m of error were free flow after about ten minutes.

**Cause.** A phone with no speed is ignored once its error seems to be over 20 m. The estimate of that error wanders, so
one car after another seemed to fall silent.

**Fix.** A car that has stood for 70 s goes on being reported while it stays where it is.

**Test.** `PlainJams.AStandstillLastsUnderPoorFixesThatHaveNoSpeed`.

**Limit.** Phones with no speed and over 20 m of error from the start still make no jam.

**Cost.** None was measured.
