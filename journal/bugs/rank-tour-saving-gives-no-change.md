# Navigate kept a tour though the best one saved more than minSavingMs

Status: fixed. Found by a tester (a model).

**Seen.** The best tour saved 71 s on each of two legs, and `minSavingMs` was 120 s.

**Cause.** A saving on the first leg counted only if it had been confirmed, and that was tried only if the first leg alone saved the whole limit.

**Fix.** The rule of a plain route now holds for the tour as a whole. If the best tour saves enough, a second one from the driver's place on their own route must do so too.

**Test.** `Tours.GetTheAdviceOfTheRouteWithNoDwells`, on random towns.

**Cost.** A call that is about to advise a change searches the tour twice.
