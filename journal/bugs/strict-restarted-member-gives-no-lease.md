# A restarted ingest node gave no lease for its first seconds

Status: fixed by [votes that outlast a restart](../lasting-votes.md). Found by a tester (a model) in the check of the promises: seed 93000 broke L3, with 84 refusals.

**Seen.** One ingest node of three was cut off, and so were the query nodes from each other. Another ingest node restarted. In a repeat, calls with no floor were refused until 2.6 s after it was ready. The check allows 3 s, which another repeat missed with 80 calls.

**Cause.** A snapshot's voters are runs of processes, so the new run's grants count only on a snapshot that names it. That takes a manifest, its staging and a switch. The other two ingest nodes or the query voters usually bridge that time.

**Test.** `ServiceStory.AMajorityWithARestartedMemberGivesLeasesWhileTheQueryNodesAreApart`.
