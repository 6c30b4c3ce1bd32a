# One reused address tied two clusters together

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Only the store checked a cluster's id. Heartbeats, views, snapshots and lease notes passed between clusters with one secret.

The check is now made once, in the transport: each call of a node has the header `Kestrel-Cluster`, and the router refuses
another id. `ClusterFinder` gives the id to nodes that have no store, and lets them follow a cluster that was made anew.

Tests: `TwoClusters` in `ingest_disks_test.py`, `DiskStory.AFollowerKeepsToItsClusterThoughAnAddressIsReused`,
`AFollowerMovesToAClusterThatWasMadeAnew`.

Cost: about 40 bytes on each call, and a hello to each ingest node once a second. A start takes up to a second longer if
a node of `--ingest` is silent. A node does not join while half of its `--ingest` are silent and were never members. Tools
and clients name no cluster, so they still believe whatever answers at a URL.
