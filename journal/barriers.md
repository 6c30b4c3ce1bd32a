# Waits, timed rules and closures in one change of format

## The problem

Three needs all asked for turn costs that change with the snapshot.

- A red light's wait was spread over its segment, so a pickup before the light paid a share of it.
- `:conditional` turn bans, one-ways and gates were never applied.
- A closure only took away the turns into its segments. Tiny made-up maps showed what followed: a driver in the middle of
  a closed way with side streets had no route, a driver at its mouth was sent through it, and a pickup on it got -1 for all
  50 drivers.

## Options

These were weighed on paper. Only the chosen ones were built, so there are no timings of the others.

| For | Option | Why not, or why |
|---|---|---|
| Waits | A cost for every turn in the snapshot | 2.5 turns a segment, and nothing measures a wait by the turn |
| | A wait for each segment, added to the arcs out of it | The wait of a region's entry lies in another region's seal, so regions of different ages would share a weight |
| | **The wait is part of the segment's weight, and left out of a time partway along it** | The same sums. The overlay does not change, and the export moves the wait into `turns.csv`, where the published rule puts it |
| Keeping it | A second array beside the weights | One more cache line for each driver |
| | **Seven bits of the weight's word, under a flag** | A segment with a wait has 23 bits of time left, which is 2.3 hours. A longer one gets no wait |
| Bans | A mask for each group of turns in every snapshot | 1.4 bytes a segment in each snapshot, and a load in every kernel, for something that changes a few times an hour |
| | **Build the region's layout without the banned turns, and again when they change** | No search or kernel knows of bans |
| Leaving a closure | Move the driver to the nearest open road | Loses the time to get there, and puts a driver on the opposite carriageway |
| | Allow every turn between closed segments | A driver at the mouth, or 10 m in, drives through the whole closure whenever that is quicker |
| | **Allow only the turn that is on the nearest way out** | One backward search from open ground |
| Who works it out | Every node, from the closed segments | The algorithm would become a stored format, and a node would need the speeds of regions that it does not hold to place a point |
| | **The region's owner, into a blob that every query node fetches** | Old snapshots have no such blob, and so verify under their own rule |

## What "open ground" is

The first idea was "any open segment". The sample map refuted it: the side streets off the closed way are open dead ends.
So the planner takes strong components with and without the closures. A segment that could reach the main network before
and cannot now is *stuck*, like a closed one, and is entered only on another's way out. Otherwise an open one-way street
that leads only into a closure would let through traffic in.

## Wrong guesses

- That a region could treat all roads beyond its border as open ground. With regions of 8 segments the two sides chose
  different ways out, and a driver in the middle had no route.
- That 16 turns beyond the border would do. See below.
- That closed and waiting could never be set together. The property test set both, and the vector kernel lost the closed bit.

## On real maps

We ran clusters on Porto (49 regions) and Malta (30), each with seven sets of closures: 300 ways, 40 small boxes, a district,
16 adjoining boxes as separate overrides, a fifth of the motorways and trunk roads, every bridge, and a speed file that closes
1% of segments. Each set had 5,000 points, 1,500 of them on the closed roads. The table counts, of all 70,000, those that
lost their answers without being in a cut-off part of 1,000 segments.

| Planner | Drivers | Pickups |
|---|---|---|
| Strong components of the region and 16 turns beyond it, knowing only overrides that touch it | 408 | 165 |
| Searches that cross borders, knowing the neighbours' closures and timed rules | 110 | 0 |
| **The same, with ways out that do not end on dead copies** | 0 | 0 |

The second planner counts a segment as joined if it leads to 1,000 others. That does not depend on who asks, so regions
agree. Planning the whole map in one place would agree too, but needs a step that all owners wait for. Telling every region of
every closure would put up to 2,000 hashes in each seal, so only neighbours are told. The last 110 were not at borders:
their nearest way out ended on a copy, which has no way on, in a zone for destination traffic or a restriction via ways.

Under every planner, the export, `Route`, OSRM's route, `explain` and `verify` agreed in all samples. A plan takes 0.33 to
0.49 s of CPU for a region of 600,000 segments, on a busy machine, and a closure that changes has about five regions plan.

## Far closures

A way out that crossed more than two regions was planned differently on each side, and drivers in the middle had no route. Now every
owner is told of every closure and timed rule. The far ones go in the request for a seal but not in the seal, so manifests do not grow, and
an override does not wait for far regions in order to be in effect.

A plan records which runs of 4,096 segments it looked at, and is made again only if something changes there. A region with nothing barred in it
only checks its border. On 20 M segments and 33 regions, the first closure costs 4.1 s of CPU in all, against 7.4 s for full plans, and a change
of it has one region plan. The two kinds of plan agreed in 392 of 392 cases on Porto.

## Through traffic on a town's way out

Letting a shut-in town out over a closed bridge also let through anyone who could enter the town elsewhere. A turn cannot know where a trip began.

| Option | Why not, or why |
|---|---|
| Ban the ways in | Pickups in the town lose a lawful route |
| Charge for the closed bridge | It adds a made-up time to the town's own trips, and a long detour still loses to it |
| No way out | It is lawful, but strands a town whose one bridge is closed in one direction |
| **A way out only beside every way in** | Open roads must lead from each way in to its far end within three minutes, and no slower than through the town |

## Left

- Another 2,117 drivers and 1,111 pickups had no route because 1,000 segments or more were cut off, such as Gozo. One
  direction of one road can do that. This was counted before such towns were let out.
- A town with two ways in that lie far apart, and no open way out, is not let out.
- The way round is compared at free flow. A jam on those three minutes can still make turning in the town quicker.
