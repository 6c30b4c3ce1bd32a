# A new archive takes another cluster if its first URL is paused

Status: fixed. Found by a tester (a model), in fixes that were never released.

**Seen.** The first URL was paused for 7 s at the start, and the second was in another cluster. Only that one was archived, with no warning.

**Cause.** `cluster_to_follow` ignored the doubt that [other commands](backup-takes-stranger-after-pause.md) heed.

**Fix.** A new archive ends with an error that names the URL. There is no doubt, for any command, if the view of the cluster that answers has a node at that URL.

**Test.** `test_a_new_archive_passes_over_a_frozen_url_only_for_that_urls_own_cluster`.

**Cost.** A new archive does not start while its first URL is a frozen balancer, or a frozen node under another name than it advertises.
