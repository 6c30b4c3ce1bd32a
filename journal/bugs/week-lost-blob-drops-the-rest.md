# One lost blob drops a region's whole week

Status: open. Found by a developer (a model), in the code.

**Seen.** If every voter lacks one blob of a region's week, its owner begins the week again and logs an error. No operator is asked. Departures there are degraded until it has a week again.

**Cause.** The store commits no manifest that names a lost blob, so a seal cannot keep its reference. `WeekKeeper::base_for` drops the other blobs with it.

**Fix.** None was tried. Keeping only the other blobs would keep the list of sources too, and an import could then not fill the hole. It needs a seal that holds a damaged week apart, and an order that gives it up.

**Test.** `WeekTest.OnlyAnOperatorGivesUpWhatIsLeftOfADamagedWeek`, which is expected to fail.
