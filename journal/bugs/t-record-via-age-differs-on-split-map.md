# On a split map, a matrix with via was degraded by a place that its trip cannot pass

Status: fixed. Found by a tester (a model).

**Seen.** While a part of the feed had stopped, one call was degraded on a node with a part of the map, and fresh on a node with all of it.

**Cause.** A driver with a `via` has a row of its own in the search, straight to the targets, which is of no use. Some searches left it out and others did not, and the stale places in its reach then dated the answer.

**Fix.** `PairTimes::take` blanks those rows before it looks for places, whoever has searched them.

**A second cause.** The case still failed after that, in 3 of 2,561 calls. A node that holds the drop-off's region finds only the best way to pass it, while any other searches all of them, and counted the places of each. Now only the ways that are driven count.

**Tests.** `PlacesInReach.ARowThatIsOfNoUsePassesNoPlace` and `AViaPassesOnlyThoseOfTheWayThatIsDriven`.
