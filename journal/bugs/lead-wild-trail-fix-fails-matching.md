# One wild fix failed a matching call

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** On a cut-off node, a trail's fix in another town made the call wait until its deadline.

**Cause.** The roads were awaited round every fix. Skipping only the wait would not do, as following a trail reads them.

**Fix.** A fix over 6 km from its point is left out, on every node, and so not asked for.

**Tests.** `RoadsNeeded.AreNotThoseAtAWildFixOfATrail`.

**Cost.** The rule has no version of its own, so 0.9.0 may place a trail with such a fix otherwise under the same snapshot.
