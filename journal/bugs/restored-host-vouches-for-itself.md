# A query node on a restored volume vouched for it

Status: fixed in 0.11.1. Found by a tester (a model), with real processes, before the release.

**Seen.** An ingest node and a query node shared a volume and a `--machine`, but each had its own address. After a restore of the volume, the query node completed the majority that vouched for it, and a closure was lost unnoticed.

**Cause.** `QueryWitnesses::is_elsewhere` compared only addresses.

**Fix.** A query node is on the same host if its address or the machine in its notes says so. Its notes now name the machine from the first, where they did so only once it had staged a snapshot. One that has not been heard, or is of an earlier release and has staged nothing, still goes by its address.

**Test.** `QueryWitnesses.OneOnTheSameHostCountsOnlyAsFarAsOneElsewhereHasSeen`.

**Cost.** Containers on one machine now wait as processes on one machine do. If all of a cluster's nodes are such containers, an ingest node that needs the query nodes must hear all that vote.
