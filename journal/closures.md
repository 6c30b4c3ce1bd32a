# Closures whose bans depend on no speeds

## The problem

Up to 0.8.0, every exception to a closure was a turn that everybody could take: a shut-in street's way out over the closed road, a
town's exit, a detour by a private road. [Barriers](barriers.md) tells how that grew. Each seal had to prove, at its own speeds and
within one region, that nobody else gained by such a turn. Small drawn maps on a running cluster showed what followed.

- A driver in a village whose only bridge was closed both ways kept a time of 134 s, with no mark, and won the match.
- A trip of 274 s into a large zone became `unreachable` when only the size of regions changed, as a detour across a border stayed shut.
- A jam far from a trip could shut its detour, and so move its pickup.

A second metric would have needed barriers of its own.

## The rule

A route enters no closed road. That deletes the ways out of shut-in streets and towns. What is left is the street whose only open way
is a service road, a private one or a shut gate. A street that cars can both reach and leave is a way through, in any graph that has
its segments once. So something must remember why a car is there.

## Options

Only the last was built, so the others have no timings.

| Option | Why not, or why |
|---|---|
| Two keys: order paths by last resorts and then by time, through a charge that is taken off the answer | The answer is no longer a shortest path in the export. With the charge in `turns.csv` the times differ, and without it the paths. The charge must exceed every jam, in 31 bits, and labels stop at 4.6 hours |
| Open detours to all, with no proof | A jam sends through traffic over private roads |
| Copies in the overlay, as the importer makes for zones | They change the cells' cuts, so each closure would lay out the region anew and change its border's format |
| A local search at both ends | The overlay would hold only open roads. But a matching call in a shut-in town would search it 50 times, and routes would start on copies that `Navigate` must follow |
| **A local search at the target alone** | A detour out stays in the overlay, and the turns onto its streets are banned. So it is harmless by the graph's shape, at any speeds. Only the one target of a matching call can need a search |

The overlay did not change. It gives the times to the *gates*, as to any targets, and Dijkstra's search goes on from there. The export
holds that last stretch as *arrival copies*, so the published rule holds word for word.

A copy's number is its segment's plus the map's count. Dense numbers would keep the export small, but `Navigate` gets routes of earlier
snapshots, whose numbering it would not know. Leaving out the unused rows would break readers that index by row. So `segments.csv`
nearly doubles while any detour is in use.

The barriers list the turns of that stretch, and the search keeps to them. A first sketch asked the overlay for the time from each gate
to the target instead. That is right only while all regions' seals know the same closures, and for a few seconds they need not.

## Which streets get a detour

Those that have lost their way to or from a *main network*. 0.8.0 took any 1,000 segments for one, so a small town got no detour, and a
driver on its closed bridge could be turned back into it. The largest piece of the whole map would be the natural choice, but every owner
would have to search the whole map. With 20,000, an owner searches that many segments a few times, and a call into a cut-off town at most as many.
A chain of such towns can be longer.

A pickup among fewer than 1,000 cut-off segments is still moved, as a side street's must be. In 0.9.0 a driver who was shut in with it got no
time to it, since giving the point both places puts two meanings in one column. It [now has both](bugs/exact-shut-in-driver-gets-no-time.md).

## Wrong guesses

- That segments keep their numbers when only the size of regions changes. They do not, and a moved pickup's tie went by number: 549 s
  against 649 s in seed 8. Ties now go by coordinates.
- That the largest piece of any roads which hang together may be a main network. In a random town, a closed road's way off then ended
  in a lesser piece that only leads away.

## Measured

One run on a shared machine, in process, without labels. Times are the thread's CPU. A call has 50 drivers, and its pickup is drawn from
ordinary streets or from those with an arrival copy.

| Map, and what is closed | All plans, s | Arrival copies | Ordinary call, p50 / p99 µs | Call past a gate |
|---|---|---|---|---|
| Porto, nothing | | 0 | 61 / 134 | |
| 0.1% of the ways | 0.04 | 0 | 60 / 126 | |
| 2% | 0.09 | 255 | 73 / 154 | 180 / 284 |
| 10% | 0.16 | 914 | 106 / 352 | 285 / 751 |
| Secondary roads and above | 0.26 | 2,819 | 102 / 235 | 969 / 2,074 |
| 2 M generated segments, nothing | | 0 | 65 / 173 | |
| 0.1% | 0.48 | 130 | 76 / 186 | 183 / 395 |
| 2% | 1.3 | 2,899 | 100 / 236 | 231 / 627 |
| 10% | 2.3 | 16,254 | 111 / 249 | 225 / 720 |
| Secondary roads and above | 3.4 | 68,856 | 118 / 342 | 2,163 / 15,255 |

An ordinary call looks each position up in the barriers, as it did before. The last row is the design's weak spot: each call builds
the graph of its last stretch anew, on the answering thread. Keeping that with the snapshot was not tried.

`RandomClosures.*` builds each random country with three sizes of region. On 1,000 seeds, the exported turns and the answers were the
same at every size and equal to a whole-map reference's. With an eighth of Porto's ways closed, `verify` agreed with all 1,691 recorded calls of a
0.8.0 cluster and of a new one, and exports and explanations of the old one's snapshot did not change.

## Drivers who leave the map

Placing kept every point off roads that lead nowhere, so a driver past a motorway's last exit was put on the other carriageway. A source
with a heading now stays on a primary or larger road, or one where cars may not stop. Lesser roads keep the penalty, since those that lead nowhere are mostly car parks
and one-way streets with a mistake in the map.

## During an upgrade

A node of 0.8.0 would ignore approaches, and answer differently under the same snapshot. So until the cluster's feature level rises,
plans have no detours, and those streets count as cut off.
