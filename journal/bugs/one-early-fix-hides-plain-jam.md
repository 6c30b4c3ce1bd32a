# One fix from the future hides a driver's standstill until that time

**Status:** fixed in 0.11.1. A tester (a model) found it, and 0.11.0 has it too.

**How it showed.** Three standing cars each had one more fix, whose time was 280 s ahead. Their road had no delay after 3.5 minutes.

**Cause.** The early fix became the driver's latest, and left a gap into which all sound fixes fell. They were followed on a spare track, as a backlog.

**Fix.** Such a fix is left out, as for [early stamps on a free road](early-stamps-jam-free-road.md), which also has the cost and the limits.

**Test.** `FixOrder.APlainJamShowsAfterFixesFromTheFuture`.
