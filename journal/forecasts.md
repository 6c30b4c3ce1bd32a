# One forecast for many snapshots

## The problem

A near slot was a function of the newest seals, so every snapshot made it anew in every region in use: about 170 ns a segment, or 3.4 s of CPU on 20 M segments. It did not fit its budget either.
So 6% to 20% of 200 matching calls a second with a departure failed. The first calls with `avoid` failed for 14 s.

**Invariant.** A slot's weights follow from its snapshot's manifest and the blobs which that keeps. Today's traffic and the week come from the region's *forecast*, an earlier seal that the manifest
names, and which is at most 65 s old. Overrides come from the manifest's own table. An answer is dated by its forecast.

## The design

| Choice | Other options | Why |
|---|---|---|
| The manifest names the forecast | Each node serves its last slot until it has a newer one | One id would have many meanings, and `verify` none |
| It names the next one 8 s or more ahead | Hold the switch until slots are made | That makes live answers older. Nodes make slots under a copy of the manifest in which the next has taken its place, so the recipe knows nothing of this |
| Regions take turns, by their sizes | All at once, or by the golden ratio | All at once needs every slot twice. The golden ratio put three large regions, half the map, within 7 s |
| A new one every 45 s | 30 s or 60 s | At a period of 15 s, 30 s has half of each slot in memory twice. 60 s leaves a jam only 45 s to show within 120 s |
| It lists the overrides in its own speeds | A new forecast with each change of an override | A closure would then cost a whole region. Now it costs the cells that it touches, and nothing in the other regions |
| It has a copy of its places | Add its lag to the live age | A place whose feed has just come back would count as fresh, though the forecast has nothing of it. The price is two to three copies of the places in a manifest |
| Each forecast's slot has a new heap | Share cells with the one before | A heap keeps its pages, so each grew towards twice its slot: a node had 9.0 GB while it counted 3.2 GB for metrics and 3.1 GB of its own |
| The archive reads it from the snapshot that it was taken from | Store its blobs | That would be a synced file for each region and snapshot. Blobs are stored only where the day's folder lacks that snapshot |
| Maps under 500,000 segments have none | One rule for all | Their slots take milliseconds, so older answers would buy nothing |

An import, a lost week, a restart of every ingest node, a step of the calendar and a lost blob each end a forecast at once.

**Tests.** `Forecasts.*` run random histories of late seals, overrides, outages and imports. The oracle reads no forecast: it finds by a slot's speeds which snapshot they came from, and judges
the lag, the overrides, the age and the archive by that. Only blobs that the stored manifest names are kept. It has no learned week. `forecasts_test.py` runs real nodes, `verify` and `explain`.

## What we had wrong

We took a departure to need one slot. But each pair is answered under the slot of its middle, and on the generated map some drivers are over 40 minutes away in nearly every region, and a few are hours away.
So matching calls need **two slots everywhere, and now and then a third and a fourth**. Two take 3.1 GB, and a third more while forecasts change, where a node of 8 GiB allowed 1.05 GB.
Near slots may now take half of the memory, and labels give way to them. Answering all of a matching call's pairs under one slot would end this, but a pair would then have other times in other calls. It was not built.

Our first rule for making the following slot ahead went by a call's longest pair. Those few long pairs then had a third slot made for the largest regions, which displaced the second. It now goes by the departure alone.
Renewals of seldom used parts displaced each other too, and now take only room that is free.

## Departures

The 20 M map, one query node with two cores, 150,000 drivers, HTTP callers with 300 ms, and a departure in 10 minutes. The machine had a load average of 70 to 150 on 32 cores, and **each row is one run**.

| Program | Budgets | Calls a second | Failed after 20 s | Worst 10 s | The node's cores |
|---|---|---|---|---|---|
| Before | 8 GiB | 200 | 2,828 of 5,329 | 79% | 0.86 |
| Now | 8 GiB | 200 | 0 of 6,407 | 0 | 0.42 |
| A forecast each 30 s, first rule | 8 GiB | 2,000 | 1,609 of 100,000 | 6.7% | 1.22 |
| A forecast each 30 s, second rule | 8 GiB | 2,000 | 406 of 120,000 | 1.5% | 1.15 |
| Now | 8 GiB | 2,000 | 140 of 160,000 | 0.5% | 0.94 |
| Now | 16 GiB | 2,000 | 12 of 123,645 | 0.03% | 0.89 |

**The target of no failure at 2,000 a second is missed.** What stands in the way is a call with a long pair, which waits for a slot that is not there: 0.8 to 1.8 s for a region of 4 to 5 M segments.
A slot that nothing has asked for is cold too. The first 3 s of those runs failed, and 15 s in the most crowded.
In the last run, 18 calls met a limit of 48 GB on the process's address space, as each heap reserves eight times its slot.
The limit for a cold slot is the customizing, 3.4 s of CPU for the map. Only cells that are made on demand, or a plain search on the slot's speeds for the few long pairs, would get round it.

## The first call with `avoid`

We expected that planning regions side by side would do. It changed little, as **each region's plan walked the whole map**: the way off a motorway was found by listing all that lies ahead, and that is every motorway.
At each exit it then searched for a main network of 20,000 segments, and built the index of predecessors of every region that it came to.

- `LeastCosts` now looks only three times as far as the start's own goal, and at most 20 km beyond it. It keeps the costs that nothing further can undercut.
  The 20 km came last, and are in none of the figures below: they took the plans of all regions of 2 M segments from 11.8 s to 7.2 s, in one run each.
- A search for the main network heads for the nearest place that is known to be joined. It then takes about 35 steps, where it took thousands.
- Up to eight regions are made side by side, the largest first.

| CPU for a plan that avoids motorways, s | 4.9 M segments | 0.67 M |
|---|---|---|
| Heading for the last joined place only, three runs in turn | 3.15, 3.07, 3.17 | 2.95, 2.82, 2.78 |
| With the bounded search, and the nearest place | 1.40, 1.39, 1.38 | 0.25, 0.23, 0.23 |

The barriers had the same hash. The bounded search alone gave 1.31 and 0.49 s for 2.34 and 2.28, in one run at a quieter time. Heading alone took a node's first call from 5.3 to 3.8 CPU seconds.

| On the node above, one run each | Before | Now |
|---|---|---|
| First matching call without motorways, in the largest region | 9.7 s, on the fourth try; 6.8 s of CPU | 1.5 s; 0.9 s of CPU |
| Without ferries, in a region of 4 M segments | Not run | 1.9 s |
| 2,000 calls a second without tolls, from the node's start | 77% failed in 25 s | None of 60,094 with `--keep-metric no-toll` |
| Until that node was ready | 18.5 s | 27 s |

On 2 M segments and three cores, a first call across all regions took 2.0 s, for 3.2 s before. But it took 4.4 s of CPU for 2.4, as regions that are planned side by side share no survey.

**A call that needs all 33 regions still misses 2 s.** Their plans for tolls and motorways take 18 s of CPU. About 37% of that is the index of predecessors, on a map that does not store it.
Most of the rest is towns that such roads cut off, which must be walked whole to show that. Only `--keep-metric` spares such a call the wait.

## Mixed profiles

On 2 M segments for each of cars, taxis and motorbikes, at 2,000 calls a second, a matching call took 148, 154 and 151 µs of the answering threads for cars, and 244, 246 and 242 µs with the three in turn.
So a mixed call is **1.6 times as dear**. It waits for no metric, as each profile has live regions of its own. But it is three searches, and places its pickup three times. That was not changed.

## Where forecasts met other features

`KESTREL_FORECASTS_FROM=0`, or the hidden `--forecasts-from 0`, gives any map forecasts, so any end-to-end test can be run with them. CI does so in `promises.run.metrics` and `profile_departures_test.py`.
Those runs and a reading of the code found five faults. Each has a test in `Forecasts.*`.

| Fault | Cause | Fix, and other options |
|---|---|---|
| After an import had returned, taxis' departures were three times too quick for up to a minute | They get the week by a loan, and only an offer ended a forecast | A new loan ends it within 10 minutes of an offer. Ending it at every loan would make their slots cold each half hour |
| After a switch, a node could make a slot from the old map's speeds, so that one id had two meanings | It kept a forecast's speeds by their blobs, which count from free flow. A region with no traffic has the same blob on a map that changes only speed limits | The map is part of the name |
| A departure was unmarked with traffic 20 minutes old | A square that regions share has their newest time, but their forecasts are up to a minute apart | A region that has heard of the square since its forecast goes first. Always taking the oldest would let a region that never hears a square degrade it for good |
| After an outage, `refuseDegraded` refused departures for up to 65 s longer than calls for now | A region waited for its turn | It announces a new forecast at once if a busy place's feed is back, or its backlog has shrunk by over 65 s. Ending the old one at once would make every slot cold. Thin places do not count, as they come and go all day |
| At a period of 15 s, an announced forecast could be thrown away, which made its slots cold | An extra snapshot came under 8 s after the announcement, and over 65 s after the last | The announced one takes its place |

**A kept metric made closures late.** On three crowded cores, the run with metrics took 3 to 12 s from a snapshot's id to its service with `--keep-metric no-toll`, and 245 answers were degraded for a late override.
Without the flag it took 2 to 8 s, and none was. That is one run each. The hold-up of 3 s leaves staging only 0.25 s of `kSpreadAllowance`. It is now a second whenever a known closure would otherwise be late.
That took 2 to 9 s, and left 35 such answers, so the fault is [still open](bugs/kept-metric-delays-overrides.md). A speed override can still be 2 s later than without the flag. A second for every change of an override would have made calls with `avoid` wait for changes that are on time.

**The tests were tried on twelve planted faults.** Two passed: an age that leaves out `lag_ms`, and a near slot that is held to the small budget. Both now fail a test.

**The manifest doubles.** On 20 M segments, while 600,000 drivers' places were still being learned, forecasts were 26 to 34 kB of 57 to 65 kB. At the 199 kB of places in [ages-by-place.md](ages-by-place.md), that would be about 420 kB. No continent was run.

**`peak-departure-matching-fails` passed** in one run on four crowded cores: 6 of 6,674 calls failed after its warm-up, and 0.26% in the worst 10 s. About 500 failed in the warm-up. The node's [memory](bugs/near-slots-can-fill-a-node.md) was over its budget.
