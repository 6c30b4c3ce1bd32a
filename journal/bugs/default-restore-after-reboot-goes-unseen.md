# A restore across a reboot goes unseen if only query nodes vouch, and they have missed the data

Status: open, and impossible while two of three ingest nodes must go on after a power cut. Found by a model while it built [the safe default](../safe-default.md).

**Seen.** In the simulation. The query nodes and one ingest node are down while the other two confirm a closure. Those two lose power, and one starts on a volume from before the closure, with no anchor on another disk.
The query nodes return and vouch for it, and the store goes on without the closure until the third node brings it back. Batches that no snapshot had yet are missed in the same way, even if the query nodes ran.

**Why no rule can tell.** In a second run, all machines lose power at the time of that volume. The two ingest nodes and the query nodes then start with the same bytes, and get the same messages. That run must go on.
Refusing to confirm anything that most query nodes have not noted would tell them apart, but pushes and overrides are promised with a majority of ingest nodes alone.

**What prevents it.** An `--anchor` on another disk, or `--cautious-restart`.

**Test.** `DefaultAnchor.MissesWhatWasConfirmedWhileTheQueryNodesWereDown` is the expected failure.
