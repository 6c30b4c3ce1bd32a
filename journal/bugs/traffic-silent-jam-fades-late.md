# A jam whose cars fall silent fades up to 10 s later than it did

Status: open. Found by a tester (a model) while reading the changed tests.

**How it showed.** A jam should last five minutes after its cars fall silent, and its test allowed 20 s more for the delay to fall
under 40 s. The delay is 269 s until 285 s have passed, 54 s after 320 s and 325 s, and none after 330 s.

**Cause.** Not traced. e221390 made such jams stronger, and moved the test's window by 40 s without giving a reason. No fix was tried.

**Test.** `BrokenFeed.ABatchCountsHoweverLongItWaited` is expected to fail at the old limit, and demands that the jam is gone after 330 s.
