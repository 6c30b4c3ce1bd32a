# A silent jam ended early when another formed further along

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Jams whose cars had fallen silent went after 150 s in place of 300, once cars were held up 300 m
further on.

**Cause.** A car counted as gone if any car in its queue had been heard for 20 to 60 s longer.

**Fix.** That now takes two other cars, within 100 m of it.

**Test.** `BrokenFeed.ASilentJamLastsFiveMinutesWhoeverElseIsHeldUp`.
