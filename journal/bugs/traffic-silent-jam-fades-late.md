# A jam whose cars fell silent faded up to 10 s later than it had

Status: fixed. Found by a tester (a model) while reading the changed tests.

**How it showed.** A jam should last five minutes after its cars fall silent, and its test allowed 20 s more for the delay to fall
under 40 s. The delay was 269 s until 285 s had passed, 54 s after 320 s and 325 s, and none after 330 s.

**Cause.** When its cars have been silent for too long, a jam eases off as after any doubt, which keeps it from flickering. e221390 made such jams stronger, so that took longer.

**Fix.** It eases off twice as fast on segments whose cars have just been given up.

**Test.** `BrokenFeed.ABatchCountsHoweverLongItWaited` passes at its old limit.

**Cost.** None was seen. `bench/judge` with seed 88201 on Porto and Malta ran before and after this and the fixes for [late feeds](traffic-one-phone-hides-late-feed.md),
[new secrets](traffic-new-secret-erases-standstill.md) and [quiet tunnels](traffic-garage-blocks-free-tunnel.md). In all 14 runs the same share of jams showed within 120 s, and
false jams moved by at most 0.03 points. Both before and after, SUMO's Malta with 5% of cars as probes had 4% false where cars stand.
