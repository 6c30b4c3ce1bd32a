# Finer rules of 0.11.0

These rules left the manual when it was [rewritten for newcomers](manual.md#plain-sentences), because no user or operator acts on them. They keep the manual's earlier words,
and each names the page that has its context. [The manual's file](manual.md) has those that left earlier.

## Placing and hints

- With a heading and an `accuracy` of up to 15 m, or none, three are enough if they leave no doubt. ([dispatch](../docs/dispatch.md))
- A trail that leads to no road near the point, or onto a tiny island, counts for nothing. ([dispatch](../docs/dispatch.md))
- A followed driver's hint has 36 characters. ([dispatch](../docs/dispatch.md))
- Without hints, a query node that is asked about the same points again [keeps their places](kept-placings.md), in up to 64 MB. That changes no answer. ([dispatch](../docs/dispatch.md))
- A fix that comes late, or that fits no road ahead of the driver, is placed alone and leaves the memory as it was. If the next fix is late too, the phone's clock is taken to have been put back, and the driver is followed on. ([dispatch](../docs/dispatch.md))

## Calls

- A leg equals the `Route` between its two points for that departure, except where a stop is moved or the route has `continueStraight`. ([api](../docs/api.md))
- With no `progress`, a road that the route drives both ways can be timed from its first pass. If two passes fit about equally well and a closure lies between them, the earlier is taken, and the route is `closed`. ([api](../docs/api.md))
- `Match`'s `confidence` is under 0.8 if other fixes or other roads, with a chance of one in five, would change the length by more. ([api](../docs/api.md))
- In an isochrone, a closed road counts as `Matrix` times it. ([api](../docs/api.md))
- In the C++ client, a batch of up to 1,000 small calls goes to their nodes in parts, and still has one snapshot. ([clients](../docs/clients.md))
- A batch's calls count under their own methods too, unless it is refused unread. ([monitoring](../docs/monitoring.md))
- In `kestrel_caller_cpu_seconds_total`, the pieces that other nodes ask for count for their call's caller. ([monitoring](../docs/monitoring.md))
- A node that has the maps in parts waits for those along a route that `Navigate` carries over, for up to a second or half of the deadline. ([map-updates](../docs/map-updates.md))

## Admission

- Every query passes one step of admission before it is decoded (`query/engine/call_queue.h`), and one *context* goes with it from there, through any node that passes it on (`query/engine/context.h`). ([architecture](../docs/architecture.md))
- The pieces of all other calls wait with the trips, under their own caller's name (`query/regions/origin.h`). ([architecture](../docs/architecture.md))
- A connection that brings several callers' calls, as a balancer's does, is not held back. ([architecture](../docs/architecture.md))
- An HTTP/1.1 caller that ends its side of the connection as soon as it has sent, as `nc` does, is taken to be waiting. One that does so later, or under TLS, may have given up, so its small call is refused if over 20 ms of other calls are waiting. ([architecture](../docs/architecture.md))
- Once a line of large calls has been full, batches of matching calls go before other batches, and the newest go first. So it refuses batches of trips first, and then the oldest rounds. ([architecture](../docs/architecture.md))
- A node that passes a query or a push on names its caller to the next. That name is believed only beside the cluster's secret. ([security](../docs/security.md))
- Short tries have a budget. While they have exceeded the calls of the last 10 s by a fifth, and by 1,000 more, a call gets one long try instead. ([balancers](../docs/balancers.md))

## Placement and memory

- If a region has had no node for 8 s though the map fits, spare copies give way and other regions move. Where two must swap nodes, one is away for a few seconds. ([architecture](../docs/architecture.md))
- Beyond 100 M segments in all, a zone keeps one copy unless calls repay more. ([cluster](../docs/cluster.md))
- A query node's calls read roads all over the map, so it keeps 150 bytes for each of the map's segments, up to half of its memory, for the map's pages. A held segment takes 190 more. [Labels and lengths](../docs/overlay.md#block-labels) get only the rest, and take about 120 and 100 bytes a segment. So a node of 32 GiB on a map of 120 M segments plans about 17 GB for itself, and has labels for up to 55 M segments. ([cluster](../docs/cluster.md))
- Lengths serve matching calls, trips and small tables. They double the labels' memory, and are made only for blocks whose weights have changed. ([overlay](../docs/overlay.md))
- A query node also notes that it is drained in its data folder, for the first moments after a power cut. ([runbook](../docs/runbook.md))

## Reading and pushing probes

- Of two JSON keys for one field, the first in the table counts, and one such as `@timestamp` comes last. Neither that nor a key that has been reported as ignored stands in for an empty time, driver or place. ([probes](../docs/probes.md))
- A message whose label is in `--ignore-vehicles` is committed too, unless nothing has been stored since a bad one. ([probes](../docs/probes.md))
- `auto.offset.reset=latest` commits the end of each partition that has no commit, unless the group is already running. ([probes](../docs/probes.md))
- An earlier time with the next number means that the phone's clock was put back, if the count has only risen since that time. ([probes](../docs/probes.md))
- A `sequence` that gives two places the same number is ignored. ([probes](../docs/probes.md))
- An upload of under three times the feed's drivers lowers the usual number by a sixth at most beside a prompt feed, even if it is all that a place has from before its feed began. Only one of under six minutes can do more, while the feed is younger than that. In return, if all of a place's fixes come over 30 s late, a burst of over a minute in its first 13 minutes is taken for its feed. ([probes](../docs/probes.md))

## Overrides and metrics

- Within one snapshot, departures and calls for now have the same overrides. Only one that was set ahead of its start, or that replaces such a one, reaches departures sooner. ([overrides](../docs/overrides.md))
- In a speed file, if a street has shorter rows and the map has a path straight between the row's nodes, the row is for that path alone. ([overrides](../docs/overrides.md))
- An avoided road counts as [closed](../docs/overrides.md), and leads off a closed one only as a last resort. A driver who is on one takes the shortest way off it by open roads and lawful turns, and through a private road only if there is no other. ([departures](../docs/departures.md))
- A booth's own tags go before what its way says of other vehicles. Only a trip that passes it has its toll, and `avoid` bars only the 6.5 to 13 m on either side of it. ([departures](../docs/departures.md))
- A rush that stays away takes away delay, and no more. ([departures](../docs/departures.md))
- A matching call is as urgent under any metric as it is for now. ([departures](../docs/departures.md))
- A slot takes 75 bytes a segment, or 87 with a learned week, and a third more while forecasts change. ([departures](../docs/departures.md))
- A metric that finds no room beside its last version is customized again by the first call that needs it. ([departures](../docs/departures.md))

## The week and vendors

- A region stores plain sums of the time that cars took, for each road, kind of day and half hour. It has one table for the live feed, one for imported probes and one for each vendor's file, and fits the usual speeds from all of them. ([history](../docs/history.md))
- A region adds to its week every half hour, and uses it from the second day on. ([history](../docs/history.md))
- A region of 200,000 segments or more fits its week on a thread of low priority, while its snapshots go on. ([history](../docs/history.md))
- A lone car's passage goes into the road's mean and into its square's hour, apart from each other. ([history](../docs/history.md))
- A table has hours for at most a million sums, plus one for every two segments of its region. The vendors' tables share one such limit. Beyond it, the roads that differ least from their square keep only their means. ([history](../docs/history.md))
- In a damaged week, the fitted speeds, and what was borrowed from the cars, are simply made again. ([history](../docs/history.md))
- A roll-back marks a week again that was damaged before the switch. ([history](../docs/history.md))
- A week that cannot be read at all is kept, unused, until an import or a reset replaces it. ([history](../docs/history.md))
- When a cluster reaches feature level 3, each region's week becomes a table of its own, which gives the same departures until new probes outweigh it. ([history](../docs/history.md))
- On a map with another time zone, a vendor's week keeps its local hours, while what probes have taught keeps its moments. ([history](../docs/history.md))
- By the time that a vendor's file dates a place, the old probes' speeds have gone, as has any jam that was unheard for nine minutes, and the answer's `snapshot.vendors` has the override's name. ([history](../docs/history.md))
- Roads that are closed to cars do not date a place where cars keep old probes' speeds. ([history](../docs/history.md))
- Taxis and motorbikes get a file's speeds and its age through [the cars](../docs/profiles.md#traffic). ([history](../docs/history.md))
- A cut road's jam goes to the parts that have its queue. ([map-updates](../docs/map-updates.md))
- In a roll-back, roads that the other map lacked, joined or reclassed get their own week back, unless the switch was made before the cluster reached feature level 2: such a switch keeps no week for the roll-back, so import their history again. ([map-updates](../docs/map-updates.md))

## Speeds

- If much of the fleet jumps at once, as when ids are dealt out anew, each such car starts a new track. ([traffic](../docs/traffic.md))
- Beside two cars, the week or a vendor counts as at most twice their time. ([traffic](../docs/traffic.md))
- A jam keeps its speed for up to two minutes, unless it gets over 13% slower or 35% faster. After that, or once the vendor's or the week's speed beneath it changes, 4% is enough. ([traffic](../docs/traffic.md))
- A car that others pass, and that has lost two minutes, does not count towards the ordinary speed either. ([traffic](../docs/traffic.md))
- If the cars' seal and their own together take over 1.5 s, taxis and motorbikes get the cars' speeds of the snapshot before, and their answers' ages include that delay. ([profiles](../docs/profiles.md))
- After every ingest node has restarted, a place is degraded while it uses speeds of a side that has not been heard there again. Taxis' and motorbikes' own are then used only if they change a road's speed by over a quarter. ([profiles](../docs/profiles.md))

## Snapshots, followers and votes

- To choose the period, the leader counts 100 ns for each segment that is held, and logs what it chooses. ([snapshots](../docs/snapshots.md))
- The other ingest nodes wait only while the leader says that it has nothing to publish. One that is alive but stuck is replaced within 15 s of that, and within 20 s of its last snapshot. ([snapshots](../docs/snapshots.md))
- A follower seals and stores nothing, and in most rounds takes the owner's word for which queues are jams. ([snapshots](../docs/snapshots.md))
- A node takes and gives no copies for followers while one of its owners has a backlog, for up to 20 s afterwards, or while it takes over regions. ([snapshots](../docs/snapshots.md))
- In a rebalancing, the next owner first becomes the follower, and gets the region once it has caught up, or after a minute. A region that is much further behind than the others on its node stays, and they make way. In a large region with overrides, a new owner's first seal includes all of the small changes that were still held back. ([snapshots](../docs/snapshots.md))
- A phone whose clock is put back just after a start from a summary is heard again within about 75 s, unless the step is a whole number of its intervals. Its fixes then look like repeats until its clock has caught up. ([snapshots](../docs/snapshots.md))
- An ingest node syncs its vote once for each switch. ([snapshots](../docs/snapshots.md))
- A query node that was stopped with SIGTERM gives its vote up. An ingest node does that only if it is no member, members are changing, or no query node votes. ([snapshots](../docs/snapshots.md))

## Ages in 0.11.0

- Up to 128 usual drivers, a quarter must last a minute to date a place that had fewer, while half date it at once. ([snapshots](../docs/snapshots.md))
- Drivers whose fixes come over 11 minutes late are [usual at once](../docs/probes.md#the-usual-drivers), and a place whose first four minutes all come late may need a larger quorum. But an upload that comes one fix at a time, newest first, counts as up to a minute older. ([snapshots](../docs/snapshots.md))
- If the calendar steps back before an upgrade has reached feature level 3, all ages are too high by that step until the level rises, and vendors' files date no place. An ingest or traffic node of 0.10.0 can still give ages that are too low, as that release did. ([snapshots](../docs/snapshots.md))

## The store and its tools

- A running node reads the newest snapshots' blobs again every 30 s, at up to 4 MiB/s, and fetches any that is damaged. ([store](../docs/store.md))
- The node writes the anchor before each vote. It syncs it five times a second, and before it confirms a change of overrides or maps, for which it waits at most 0.5 s. ([store](../docs/store.md))
- Below feature level 3 snapshots name no era. A new store passes over those that a running query node saw before `init`, if it hears of them before any of its ingest nodes has restarted. ([store](../docs/store.md))
- A change waits up to a second for a query node's first note of it before it is confirmed. ([runbook](../docs/runbook.md))
- A vendor's live speeds are restored from a backup, but date no place. ([runbook](../docs/runbook.md))
- An archive keeps to its cluster. It moves on to another, such as a restored one, only when that answers at every `--url`. A new one does not start while its first `--url` is frozen, unless the cluster at the others knows that node. ([testing-tools](../docs/testing-tools.md))
- In an export of speeds, `time` is when the snapshot's newest seal was made. ([testing-tools](../docs/testing-tools.md))

## The platform's load

| Part | What it does |
|---|---|
| The fleet | `--drivers` move as in `simulate`, with a fix every 4 s. They are split evenly between the map's profiles, or those of `--profile` |
| A driver | Is free for a third of the time, and then busy. For the last 90 s of a trip it is finishing, and has a drop-off within 700 m as its `via`. With `--without-via` it is timed from there |
| A matching call | Has the 50 nearest free or finishing drivers within 15 km, by their latest fixes, and asks for distances |
| Pickups | 15% are at eight small venues. Of the rest, 30% are in a downtown, which changes every minute |
| Single calls | 26,000 a second at `--scale 1`, or `--matching`. They are reported as `matching` |
| Rounds | As many again, or `--rounds`. All cities have theirs together every 2 s, in batches of up to 100 calls of one city. They are reported as `burst` |
| `--placing` | `plain` sends each fix with its heading. `trails` adds the driver's last minute. `hints` sends each fix of a free or finishing driver to `Place` once, with `previousHint`, in calls of one city that gather for up to 100 ms. Matching calls then have the hint. Drivers get their first hints in the run's first 4 s |
| Retries | Stock clients try three times within the deadline, if a call is refused or unavailable. The library follows its own rules |
| `--shards N --shard I` | Each process drives and calls in one strip of the map, so that with the hot spot sends the most. Give all the same seed and `--start`. `--only` splits a shard's matching calls from its others |

With `--balanced`, stock clients avoid a node that is not ready, and try another after 80 ms. Probes always go through the library.

## The stored layouts

| Layout | Read by | Bytes a segment | CPU to build it, ns a segment |
|---|---|---|---|
| The overlay's cells | Query nodes and owners | 28 | 270 |
| The turns into each segment, for closures and `avoid` | Both | 16 | 45 |
| Straight pieces, for matching probes | Owners | 26 | 270 |
| Corridors, for finding jams | Owners | 16 | 240 |

The figures are from `kestrel_bench staging` on a generated map, on a shared Xeon.
