# A tour for now starts by a query node's wrong clock

Status: fixed. Found by the check of the promises, whose rule A7 had been loosened to allow it.

**Seen.** A query node whose clock was wrong by less than its answer's age shifted a tour's start by as much.

**Cause.** Query nodes knew the cluster's calendar only from the seals and their ages, which is too late while owners are behind. So a node's own clock counted anywhere within that age.

**Fix.** The calendar now travels with each snapshot, as ages do, and `Snapshot::unix_ms_at` is the one source of the time of day. A node's own clock counts only within half a second of it. A7 is strict again, and the tours' test of a wrong clock has a node that is 3 s slow.

**Cost.** A snapshot's news has 7 bytes more. A request for it that is held up for over half a second makes tours start as much later, until the next snapshot. A query node that has heard only nodes of earlier releases goes by its own clock, unless that is behind the newest seal.
