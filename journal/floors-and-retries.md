# Floors, hedges and retries

## The problem

Snapshots must not go backwards for a client by default, and a frozen replica must not cost a matching call its 300 ms.
The two pull against each other: a hedge goes to another replica, which may be a snapshot behind.

## The floor

- The floor travels in the request and is fixed when the call begins, so every hedge and retry carries it. A replica
  that is behind refuses at once, and the caller tries the next. Waiting on the replica was the other option; it holds a
  call for a node that may be cut off for good.
- A node keeps a new snapshot back until the controller says that enough replicas have it, or for 5 s. Otherwise the
  first replica to stage it would raise every client's floor and then get all of their calls.
- That deadline was 2 s at first, and the hot-region case failed 34 matching calls. Busy one-thread nodes took longer
  than that to stage the two largest regions, so a node with only small regions gave the snapshot out while no replica of
  a large one had it. A node that had just taken on a region did the same, having it only under the newest snapshot. Now
  the deadline is only for when there is no controller, and a new region is reported ready once that snapshot is out.
- The first idea for plain HTTP clients was one cookie whose value is the id. It fails with two calls in flight: the
  slower answer, from the older snapshot, overwrites the cookie. With the id in the cookie's name nothing is overwritten,
  the floor is the greatest name, and each answer removes only the older cookies that its own request carried.

## Hedges and retries

- One class, `client::Balancer`, serves the client library, forwarding and the pieces of calls across regions.
- Of two random replicas it takes the one with fewer calls in flight, plus its reported load. A frozen node keeps its
  calls in flight, so it stops being chosen after the first one or two, long before the controller notices.
- Hedges and retries after a refusal share a budget of a tenth of the calls. Retries after a failed connection are free,
  since no server did any work. A call that has been silent for 120 ms is hedged even with no budget: a working node
  answers or sheds sooner, so that call is lost rather than queued.
- Free retries were a mistake. With every node down or starting, a call tried three replicas and a seed in seven rounds.
  The load tool fell a second behind, the seed sent 360 MB/s, and an ingest node took in 450 MB/s of pushes that it could
  only refuse. A budget for all retries would have failed the calls in flight to a node that dies. So the limit is by node:
  after eight failures in a row it gets one retry every 10 ms. The tool is now 0.2 ms late through an outage.
- Trips and routes are 27 in 28 calls, and spent the hedge budget just when matching calls needed it. Those now have their own.
- A query node never passes a call from the library or from another node on to a second query node. So one layer
  retries, and no call can go round in a circle.
