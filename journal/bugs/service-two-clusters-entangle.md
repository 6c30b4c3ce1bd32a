# One reused address tied two clusters together

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Only the store checked a cluster's id. Heartbeats, views, snapshots and lease notes passed between clusters with one secret.

The check is now made once, in the transport: each call of a node has the header `Kestrel-Cluster`, and the router refuses
another id. `ClusterFinder` gives the id to nodes that have no store, and lets them follow a cluster that was made anew.

Tests: `TwoClusters` in `ingest_disks_test.py`, `DiskStory.AFollowerKeepsToItsClusterThoughAnAddressIsReused`,
`AFollowerMovesToAClusterThatWasMadeAnew`.

Cost: about 40 bytes on each call, and a hello to each ingest node once a second. A start takes up to a second longer if
a node of `--ingest` is silent. A node does not join while half of its `--ingest` are silent and were never members.

## Commands

Commands named no cluster. Given two URLs, of which the first had passed to another cluster, `backup` replaced a sound backup with that one's.

Those that make many calls now first ask every URL for its cluster, fail if two answer, and name the one in each later call: `backup`, `history import`, `map`, `drain`,
`verify`, the exports and the archiver. A restore changes the id, so the archiver [moves on once another cluster answers at every URL](archiver-stays-with-stranger.md). `override`, `status` and `members` name none.

Tests: `test_a_backup_is_not_replaced_by_that_of_a_cluster_which_has_taken_one_of_its_urls`, and `FarBackup` for the header.

Cost: one more call to each URL, and [up to 5 s](backup-takes-stranger-after-pause.md) if one is frozen. A command that gets no view in that time names no cluster.

## What cannot be mended

A caller brings only its URLs and its token. Let only cluster B answer there, and accept that token. A caller who means A and one who means B then send the same bytes,
and the second must be served. So only tokens can tell them apart: give each cluster its own.
