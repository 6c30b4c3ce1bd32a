# Backups

## The problem

0.8.0 had no backup. A copy of an ingest folder is distrusted, holds drivers' positions, and opens only at its old URL.

## What is saved

The map being served, the table of overrides with their blobs, and the snapshot's id. A cold cluster came within 2.3% of a warm one after 31 s of probes, so speeds are
left out. Nothing that is saved names a driver, so the key of their hashes is left out too. So are the voters and drains, which name machines that are gone.

## How a restore gets into the first snapshot

No answer may lack a closure, also if the command or a node dies half way. These were weighed on paper:

| Option | Verdict |
|---|---|
| `init`, and then set each override again | The first snapshots answer through closed roads |
| Write the backup into each node's store as the cluster is made | A new stored record, which rebuilding a disk and changing members must carry |
| **Mark the cluster's id, and make no snapshot until the leader has been given the backup** | Built. The id is already durable and on every node. Ids had always been odd |

The nodes store the blobs as they arrive, and trim none before the first snapshot. They keep the rest in memory only, so the command sends the file again to a node that restarts.

## An interrupted restore

Once the leader has the whole file, it goes on without the command. Before that, the missing part is only in the operator's folder, and may hold a closure.
A cluster that went on would answer through it, so none can until the command is run again.

## Ids

The first id is 20 minutes above both the backup's and the calendar. That covers a salvage after the backup, which skips 17 minutes, or clocks that were as far ahead.
Nothing can know of more, as the old cluster is gone.
