# Query nodes that had left kept their votes after a restart of the cluster

Status: fixed. No release had it.

Found by a tester (a model) while restarting a cluster with fewer query nodes.

**How it showed.** All nodes got SIGTERM, and one query node of three came back. For the next 10 minutes, a loss of the ingest
nodes had every call with no floor refused.

**Cause.** A manifest said who was gone, but not who had said farewell. Restarted ingest nodes therefore kept seats for
those, and a group with a gone voter gives no lease.

**Fix.** Manifests also list the voters that have left.

**Test.** `ServiceStory.NoSeatIsKeptForThoseThatLeftBeforeAFullStop`.
