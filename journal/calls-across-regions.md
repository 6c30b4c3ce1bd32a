# Calls across regions

## The problem

A query node holds a few regions, yet a call may have drivers in two metros that touch, a trip to another metro, or a
best path that leaves its region. The answer must be exact, whole and under one snapshot. A point on a border road even
has its two directions in different regions, because a segment belongs to its tail.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Every node holds every region | The prototype's estimate: 4 core-seconds and 2.5 GB a snapshot on every node at 60 M segments | Rules out small nodes. Not built |
| Every point becomes a label, and one node joins them | One round trip, but 50 upward searches and 50 labels on the wire for a matching call | Not built: the far drivers would cost a search each |
| The starting design: send the distances at the other region's exits | One descent on the other node, but a special case for each shape of call | Became the next row |
| The smaller side travels as labels, and each site solves its own rows | One round trip if the pickup is local, two if not. One rule for every shape | Chosen |

The options that were not built were judged by counting searches, not by measuring.

## What made it simple

- A point is always split into one *part* for each region, whether or not the regions are held. Ties between parts go to
  the first. So the answer cannot depend on which node was asked, and one test compares a node that holds everything with
  three that hold a third each, field for field, on 40 random maps.
- A piece of a call is a message, and a held region is just a site that answers at once. Only the common case, with every
  region held, skips the messages.
- A replica that lacks the snapshot says `aborted`, and the call starts again whole. Nothing is ever patched together.
