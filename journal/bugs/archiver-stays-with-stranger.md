# After an outage the archiver stayed with another cluster

Status: fixed, and in no release. Found by a tester, a model. One of two URLs had passed to another cluster, and the other was down for 15 s. From then on only the stranger was archived.

**Cause.** To follow a restore, [the archiver](service-two-clusters-entangle.md#commands) took whichever cluster answered after a failure.

**Fix.** An archive notes its cluster in the file `cluster`. It moves on only to one that answers at every URL, which leaves its own none to come back at.

**Test.** `test_an_archive_keeps_to_its_cluster_until_another_has_all_of_its_urls`.

**Cost.** After a restore, one dead URL holds the archiver up, and it says so. A stranger that has every URL and accepts the token passes for a restored cluster.
