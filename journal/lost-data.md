# A store that knows of a loss stops

## The problem

Two ingest nodes of three confirmed a closure, and died. One was restored from a snapshot of its volume, and made a majority with
the third. Answers then drove over the closed road, fresh and unmarked, though three query nodes that had served the closure ran throughout.

[The earlier entry](bugs/store-old-disk-loses-override.md) said that no fix was possible, as the two nodes cannot tell this from a third
that died long ago. That was a wrong guess: it counted only the ingest nodes. Every note from a query node names the last snapshot that it was told to
stage, and only committed ones are named. The publisher even worked out that such an id lay beyond the store's, and used that only to skip ids.

## Options

| Option | Outcome |
|---|---|
| Wait for every ingest node after a restart | Safe without witnesses, but two sound nodes of three could no longer recover from a power cut |
| Refuse in the publisher while a named id is beyond the store's | Keeps the road closed in the case above. But the knowledge dies with the query nodes. And ids follow the calendar, so if the leader publishes once before it hears them, nothing lies beyond any more |
| Record it in the store, and look for ids that were passed over too | Chosen |
| Rebuild the overrides from the query nodes | They have the table and the resulting speeds, but not the overrides' blobs |
| Have query nodes keep their last id on disk | [Built later](bugs/store-restart-hides-old-disk.md). It covers a power cut of every machine on top of the restore |

## The choice

Each manifest already says up to which id its maker had seen. So a committed id is missing if a majority has nothing as new, or if it lies between that mark
and the id of a committed manifest. Neither can happen in a sound store. The roster keeps both findings, so they spread and survive restarts.

In the first case the publisher waits, and later builds on the peer's manifests. In the second it has forked already, so it goes on, since the
returning peer needs snapshots to enter its orders in. None comes into service until one has those orders in every seal.

Pushes are refused too. An acknowledged batch is promised to affect answers within 120 s, and senders keep one that was refused.

`members salvage --accept-data-loss` accepts the loss, so operators have one command for it. With a majority up it keeps the members. A store in which no
member has started twice takes a missing id to be from before `init`. Starting from copies of all folders used to count as acceptance. It no longer does,
as whoever moves folders to new disks believes that nothing is lost.

## Receipts

A batch that the restored node had itself received lies in a gap of its log, and its receipt failed with `data_loss` for good, even once the batch counted again. It can come back in two
ways. The peer appends it to its own log, under another position. Or the peer has trimmed it, and the snapshots go on from the peer's manifests, which have it.

| Option | Outcome |
|---|---|
| Close the gap once the peer is back | Calls a batch covered before its copy has been read, and also one that only a passed-over manifest had |
| Put the entries back at their old positions | Readers are past them |
| Record each batch's new position | Up to a minute of batches, in every header |
| Record one *rescue*: a stretch of the old log, and a position in the peer's that follows all of its copies | Chosen. About 80 bytes in each header after a fork |

The peer announces the rescue as it notices the fork, so that news travels no later than the manifests that end the stop. It vouches for the trimmed part only if the first manifest
beyond the gap was built on one that covered that part. A stopped store calls nothing lost, nor does a node in its first 5 s, when a query node may be about to stop it.
Once the promises' checker could follow these batches, it found that the first snapshot after the stop lacked them, and still gave a fresh age. So publishers now wait, for up to 15 s, until the peer has stored them.
At first the returning peer's own receipts could fail too, when its trimmed logs arrived before its manifests. So a stopped store writes nothing off.

## Orders that no snapshot has

An override is confirmed seconds before a snapshot has it, so [a disk from those seconds](bugs/plain-cp-over-own-files.md) lacked no id.

| Option | Outcome |
|---|---|
| Confirm only once a query node has noted a later snapshot | Each change would take seconds, and none could be made while snapshots stand still |
| Have query nodes note the highest version | The other side's next draw hides the loss |
| Have them note the order's receipt | Chosen. In a sound store, no acknowledged entry lies in a gap or beyond a majority's logs |

Snapshots are committed during this stop, but none comes into service. The roster records it, and it ends with [the first snapshot that has the order](bugs/seen-first-snapshot-after-stop-lacks-override.md),
or when an operator accepts the loss. [Removing the writer](bugs/wave-early-members-set-loses-override.md) does not end it.

## What stays

[Anchors and eras](anchor-and-eras.md) have since narrowed the first two cases to a machine that is rolled back whole.

- With no query node that was given a lost snapshot, or has the folder of one, the two nodes get the same messages as if the third had died when the volume was
  snapshotted. In that case they must go on, so they do in both. `LostData.GoesUnseenIfTheAnchorAndEveryWitnessAreLostToo` is the expected failure.
- The same holds while such nodes are cut off and new ones serve. The store stops once it hears one, but cannot take back a snapshot that it has given out.
- A leader of 0.8.0 publishes regardless. The newer nodes then treat the id as passed over.

## Tests and cost

`LostData.*` runs seeded forks, with a late witness, with restarts, and with an accepted loss. `ingest_disks_test.py` runs real programs. The cost is
two look-ups in a set for each note, and up to 30 bytes in each header between members once there has been a loss.
