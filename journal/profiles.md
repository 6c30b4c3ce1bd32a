# Profiles

Most deliveries go on two wheels. Such calls were refused and such probes dropped, so a town with only motorbikes was degraded for ever. No factor on
a car's time helps: in Porto, Valhalla's bicycle times are 1.7 to 3.1 times our car's.

## A profile is further regions of one map

A car's rules are built into its graph, as copies for zones and restrictions, and a segment has no flags to spare. So one graph with a mask for each
profile was never a candidate. A map for each profile would have needed a second key in placement, manifests, the store and every switch.

Each profile is imported alone and appended, and the top cells part the profiles. Only look-ups by coordinate know: `Map::of(profile)` is the same map with
another spatial index. The maps of Porto and Malta for cars alone kept their bytes, and the cars' arrays are a prefix of a map with profiles. The price is
memory: Porto has 157,315 segments for cars, 157,361 for taxis, 157,372 for motorbikes and 188,257 for bicycles, and grows from 23 to 94 MB. The taxis' graph is
nearly all a duplicate.

A mixed matrix is one job for each profile, under one snapshot. Searching all at once would look for paths between graphs that no turn joins.

## Whose probes count

The stored fix has no bit left, and needs none: a part is stored for one region, and so for one profile. Its header names that profile, since an owner on
another map may read any part of a batch.

| How taxis and motorbikes get the cars' traffic | For | Against |
|---|---|---|
| Store each car's fix for their regions too | No owner depends on another | Three times the log and the matching. A region could not tell a motorbike that passes a queue from a car that disproves it |
| Mix on the query nodes | No delay | Borders are sealed by owners, so each replica would need the cars' region, and every node other borders |
| **Their owners read the cars' last seals** | Probes cost what they did. Vendors' speeds come along. A seal stays whole in itself | One snapshot of delay |

Only the last was built. A seal has the cars' places merged into its own, so that it cannot be dated by a newer seal of the cars than it has borrowed from.

Four guesses were wrong:

- That a motorbike's own evidence could always win. Evidence does not fade where its feed is away, so the last motorbikes would have hidden every later
  jam, under the cars' fresh age. A place now goes by one side alone if the other is a minute older.
- That a region could copy all of its lenders' places. A neighbour then kept dating a square by the cars' old jam, although motorbikes were fresh there.
- That borrowed speeds could be held steady like any others. They were then held back twice, and while Porto slowed down a taxi's mean trip was 360 s and a car's 395.
- That a bicycle's seal could claim fixes as of now. The simulation's check of ages refused that, rightly. It has none, and readers go by its profile.

The weights in `borrowed_speeds.cc` (two motorbikes decide a road; a queue is what exceeds twice the free-flow time) were chosen by reasoning. We have no real
traces of motorbikes or bicycles to fit them to. The lists of countries that ban motorbikes from motorways, and bicycles from trunk roads, are from a model's
general knowledge, and a sign overrules them.

## Rules

A bicycle may be walked against a one-way, as a courier does for the last metres. In Porto a third of the trips do so somewhere. A pavement that is
drawn beside its street is left out, or riders on the street would be placed on it. Plain `bike` and `scooter` name no profile, as they have a motor in
some countries only.

Generated maps have cycleways only with `--lanes`. More ways would change what `map revise` draws for a seed, and so the maps of old benchmarks.

## Measurements

On a shared machine.

| What | Result |
|---|---|
| 1,000 bicycle trips of 1 to 8 km in Porto, beside Valhalla's default (`bench/valhalla_bicycles.cjs`, box -8.69,41.11,-8.55,41.20) | 922 within 15% of its length, 77 shorter, 1 longer. Nothing was tuned to them. The median time is 0.96 of its |
| Those trips' ways, by their own tags | None has `bicycle=no` or `use_sidepath`, or is a motorway or motorroad |
| A generated town with 4,000 motorbikes and no cars (`simulate --profile motorbike`) | Fresh. Three jams were in answers after 46, 62 and 103 s |

| A query node's CPU for a matching call in Porto, in µs (`load --matching 2000 --profile`, four rounds) | | | | |
|---|---|---|---|---|
| Car | 159 | 138 | 133 | 161 |
| Taxi | 162 | 116 | 147 | 153 |
| Motorbike | 168 | 135 | 160 | 158 |
| Bicycle | 161 | 128 | 186 | 153 |
| Cars, motorbikes and bicycles | 205 | 192 | 201 | 199 |

## The cars' week

Taxis and motorbikes had the cars' live speeds, but a week from their own probes alone. With none, their departures faded to free flow, and were
[15% to 22% too short](independent-tests.md#still-open).

| How they get it | Verdict |
|---|---|
| Query nodes read the cars' week for each slot | Each replica would need the cars' roads, and a search for the twin of every segment. Not built |
| The cars' owners pass on each lesson | Imports, and a new map that adds a profile, would each need another way. Not built |
| A second, borrowed week in the seal, mixed when it is read | The best for motorbikes, but twice the storage and one more format. Not built |
| **The owner copies the cars' means into its own week whenever they change** | It has the twins already, and forecasts need not know |

A week notes the hash of what it has borrowed among its sources. So a new owner does not borrow again, and an import can wait for it. Today's deviation needed no
code, as it is the borrowed speed less the borrowed week.

Taxis' probes are among the cars', so the cars' means simply replace theirs, except in their own lanes. Motorbikes with probes of their own take only the weight by which
a mean falls short of the cars'. A half hour counts for two passages at most, so two motorbikes decide a road, as they do live. Their own probes' week is
[kept apart](bugs/week-motorbikes-stop-following-cars.md), or old loans would pass for it. It was tested on drawn roads only.

The test found that `history import` had taught motorbikes and bicycles nothing, as it matched their fixes on the cars' roads.

A speed file had rows only for the cars, since it reaches the others through the cars' seals, where it has yielded to jams. Slots have no seals. So it now has rows for all three, and owners skip
the borrowed ones. A file with no start used to fade, and one with a start hid jams. Now each holds in the slots of its time, and a jam fades into it.
