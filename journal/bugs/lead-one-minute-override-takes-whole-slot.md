# One minute of an override took a whole slot

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A trip that left 14 minutes after an `ignore` had ended got 118 s in place of 648 s.

**Cause.** Speeds went by the rule for closures, that any overlap counts.

**Fix.** A slot has the mean time of its minutes.

**Tests.** `WeekAtLevelTwo.ASpeedCountsForItsShareOfASlotAndAClosureTakesItWhole`.

**Cost.** The overrides' rows are read once or twice for each minute in which one starts or ends.
