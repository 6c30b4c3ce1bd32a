# A jam whose cars fell silent faded up to 10 s later than it had

Status: fixed. Found by a tester (a model) while reading the changed tests.

**How it showed.** A jam should last five minutes after its cars fall silent, and its test allowed 20 s more for the delay to fall
under 40 s. The delay was 269 s until 285 s had passed, 54 s after 320 s and 325 s, and none after 330 s.

**Cause.** When its cars have been silent for too long, a jam eases off as after any doubt, which keeps it from flickering. e221390 made such jams stronger, so that took longer.

**Fix.** It eases off twice as fast on segments whose cars have just been given up.

**Test.** `BrokenFeed.ABatchCountsHoweverLongItWaited` passes at its old limit.

**Cost.** None was seen.
