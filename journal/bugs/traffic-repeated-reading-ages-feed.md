# A feed that repeated its last GPS reading was degraded for good

Status: fixed. Found by a tester (a model) while trying to break [the rule for useless fixes](traffic-useless-fixes-keep-old-jam-fresh.md),
which caused it. No release had it.

**How it showed.** An app sent every second, with the present time and a place and speed that were renewed every 4 s or more.
Its cars were matched, but answers' ages only grew.

**Cause.** Each repeat raised doubt that the fixes were one car's, and the few real legs could not outweigh that.

**Fix.** A fix at the very place of the one before, when both say that the car is driving, is dropped as a repeat.

**Test.** `BrokenFeed.AnAppThatSendsMoreOftenThanItsGpsMovesKeepsAPlaceFresh`.

**Cost.** A phone whose place and speed both freeze counts as silent, and not as standing.
