# A tour of 500 stops grew a node by 3 GB

Status: fixed. Found by a tester (a model).

**Cause.** With long dwells, each leg has a slot of its own. The node kept every one for ten minutes, up to an eighth of its memory, though nothing used them again.

**Fix.** A region keeps at most 48 slots that only one call has used. A slot that is used again over a second later stays as before.

**Test.** `MetricCacheTest.ATourOfManyDaysLeavesOneDayOfItsSlotsHoweverLargeTheBudget`.

**Cost.** A tour that drives in over 48 half hours makes its slots anew in each call.
