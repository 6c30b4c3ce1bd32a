# A client of the store could not find members that it had once ruled out

Status: fixed. Found by a model while running new seeds of the store's simulation.

**Seen.** In seed 12025 of `KeepsItsPromisesAtAnySizeBesideAnotherCluster`, a healthy majority made no snapshot for 40 s, until a former member
was back. It is in 0.6.0 too. It was not seen with real nodes, whose clients are also told the members from the cluster's view.

**Cause.** A client drops every URL that is no member. The members then changed to dropped ones, and all that it knew went silent.

**Fix.** While no node that it knows counts, it also asks the URLs that it began with.

**Test.** `DiskStory.AClientGoesBackToItsSeedsOnceAllTheMembersThatItKnowsAreGone`.

**Cost.** Without a majority, a call that no member can answer also tries former members.
