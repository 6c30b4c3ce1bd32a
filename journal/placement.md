# Placement

## The problem

Thirty percent of the calls land in one region, and then move. Replicas must follow within 10 s without flapping, leave
the busiest node within 1.3 times the mean, and go on being replaced while etcd is down.

## Reports go to the controller, not through etcd

The starting design kept the node list and placement in etcd, where a prototype reached 200 watchers in 23 ms at p99.
But loads and staged snapshots change several times a second on every node: 5,000 synced writes a second at 1,000
nodes, and all of it stops with etcd. So nodes send heartbeats straight to the controller and get the view in the
answer. Gossip was not built: it takes several rounds, and a snapshot should be servable everywhere in about one.

The reports say what each node holds, so the controller needs no memory. That one rule, that a newcomer keeps what it
reports, covers a takeover, a node that was wrongly thought dead, and the two sides of a healed partition.

## How many replicas, and where

A region gets enough replicas that each is at most a set share of an average node's load. Each goes to the node where it
adds least to a sum of squares of load and size. Callers then even out the rest by picking the less loaded of two.

Variants in the simulation: 64 nodes 60% busy, 40 regions, and 30%, then 60% of the load in one region, then in another,
150 s each; one seed. The imbalance is the worst from 10 to 15 s after a change. "At rest" counts the last minute of each
phase.

| Variant | Busiest over mean | Regions loaded | Of them at rest | Replicas at the end |
|---|---|---|---|---|
| Always three replicas | 13.9 | 6 | 0 | 120 |
| Share 1.0 | 1.31 | 212 | 9 | 166 |
| Share 0.7 | 1.08 | 247 | 0 | 191 |
| Share 0.4 | 1.08 | 194 | 0 | 222 |
| Share 0.2 | 1.05 | 117 | 0 | 291 |
| Share 0.4, never move for balance | 1.06 | 118 | 0 | 222 |
| Share 0.4, move for any gain | 1.06 | 494 | 35 | 220 |
| Share 0.4, shrink at once and with no margin | 1.06 | 550 | 107 | 203 |

Every replica customizes every snapshot, so fewer is cheaper. We first chose 0.4, for a wide margin from the cliff at 1.0,
since the simulated callers know loads better than real ones. Under the mission load that put the hot region of 5 M
segments on every node of a cluster that was only 25% busy. The share is now 0.6, of a load that counts as at least 40% of
a node, which gives such a region about half of the nodes.

Both margins are needed against flapping. Moving for
balance did nothing for a hot region, against our guess: callers absorb what growth leaves uneven. It stays because
nothing else gives a new node its share.

## What the simulation found

- A traffic node that had stalled lost its regions, was then the lightest, and got them back: 113 moves in two minutes.
  It now sits out for three minutes. The fix needed a second rule, that nothing moves when all owners stall, or an
  outage of the ingest nodes would have benched them all.
- The random fault test first demanded a working owner for every region at one instant, and failed in a few seeds of
  some hundreds. Each of the three examined was a planned hand-over between traffic nodes, which has a gap by nature,
  since a region has one owner. The test now bounds that gap.
- Two seeds in 2,000 left a region one replica short. A node was given a region just after being told to drop it; its
  old report passed for having loaded it, so the replica that it replaced left too early. A node that still reports a
  region is now passed over. 4,000 seeds pass.

## What gives out first

At 1,000 nodes each still exchanges 10 messages a second, but every change of placement sends each node the whole
layout. Compressing it, sending differences, or letting nodes pass it on would each lift that limit; none is built.
