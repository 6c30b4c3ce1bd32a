# One wild fix failed a matching call

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** On a cut-off node, a trail's fix in another town made the call wait until its deadline.

**Cause.** The roads were awaited round every fix. Skipping only the wait would not do, as following a trail reads them.

**Fix.** No node looks for roads at a fix over 6 km from its point, so they are not asked for. The first fix left such fixes out, which [changed times](upgrade-nodes-differ-under-one-snapshot.md).

**Tests.** `RoadsNeeded.AreNotThoseAtAWildFixOfATrail` and `AreAllThatATrailWithWildFixesReads`.

**Cost.** 0.9.0 may place a trail that begins with such a fix, or has two in a row, otherwise under the same snapshot.
