# A restart made an anchor vouch for a restored disk

Status: fixed in 0.11.1. Found by a tester (a model), with real processes, before the release.

**Seen.** After a power cut, a node on a restored volume heard both peers, and lost one before it had caught up. It rightly waited. After a plain restart it voted, and a confirmed batch was lost.

**Cause.** A node marks its anchors as it takes its epoch, which is before its peers have vouched for it. The next start took that mark for proof.

**Fix.** The write that takes the epoch also stores `Footing.is_unvouched`, if nothing has vouched yet. No anchor vouches while that is set, and it is cleared once the node has caught up. A volume from before that write is behind its anchor.

**Test.** `DefaultAnchor.ARestartVouchesForNoDiskThatHasOnlyBegunToJoin`.

**Cost.** The stored roster has one more field, which earlier releases ignore.
