# A matrix through a town whose feed had stopped was marked fresh

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** 327 s of delay from a jam that was three minutes old, with an age of 5 s.

**Cause.** A matrix keeps no paths, and was dated by its points alone. A place also counted as busy only after five
minutes of feed.

**Fix.** A snapshot lists the busy places that are over 30 s behind. A matrix is as old as the oldest of them that one
of its paths could pass: the straight lines to the place and on must fit into that path's length. While such a place is
near, the matrix finds lengths for that. A table of over 2,500 pairs goes by its times at the top speed instead. A young
feed is busy unless it is tiny beside the busiest, as in the rule for famines.

**Tests.** `Engine.AMatrixIsAsOldAsAStalePlaceThatItsPathsCouldPass`.

**Cost.** A matrix can be degraded for a place beside its path. Near a stale place, it costs as much as one with
distances.
