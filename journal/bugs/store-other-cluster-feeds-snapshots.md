# After a failed `members set`, answers came from another cluster

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The wrong URL stayed as a learner, and the pipeline listened to it. The pipeline now takes only voters as peers, and [every
call names its cluster](service-two-clusters-entangle.md).

The same mistake could harm the other cluster in two more ways. Its node, if restarted, believed the callers that listed
it, and dropped its disk. And the command could ask that node to lead the change, and so change the wrong cluster. A node
with data now asks no strangers, and the command keeps to the cluster of `--url`.

Tests: `DiskStory.AFailedChangeLeavesTheOtherClusterThatItNamedAlone`, the second cluster of
`StoreUnderFaults.KeepsItsPromisesAtAnySizeBesideAnotherCluster`, and `TwoClusters` in `ingest_disks_test.py`.
