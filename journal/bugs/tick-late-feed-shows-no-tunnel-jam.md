# Under a late feed, a blocked tunnel never showed

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** With a feed that was steadily 90 s late, answers had free flow, unmarked, 670 s after the blockage began.

**Cause.** Tunnels measured their cars' silence up to the present. Every car of a late feed would be overdue, so they were not judged at all in a starved place.

**Fix.** There a tunnel is judged as of the time that the feed has reached at both of its ends.

**Tests.** `Tunnels.ALateFeedShowsABlockageUntilCarsGetThrough`. `ButBlocksNoneThatIsOnlySlowOrLong` has the other side.

**Cost.** A blockage's price is as late as its feed.
