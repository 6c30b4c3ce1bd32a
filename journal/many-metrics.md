# Many metrics on one overlay

A snapshot had one set of weights. Departures need up to 17,000 more, times eight sets of avoided roads, and each takes 90 bytes a
segment. So none can be made ahead, and yet every answer must be exact and the same on every node.

## A metric is a function of the snapshot

Owners could seal the popular metrics, but that costs every cluster work and storage, and leaves the rest unsolved. In place of that,
`snapshot/weights/metric_recipe.h` gives a region's speeds and barriers from the manifest and its blobs alone. Nodes, `export`, `explain` and `verify`
all call it. So `verify` checks the searches and the choice of slot independently, but not the recipe; a drawn town tests that.

An avoided road is a closed one. A penalty would let trips use it where nothing else leads, but then the answer is no longer a
time, and a region with barriers ignores a weight's closed bit. Closures already say how a driver gets off such a road and where a
destination moves to. The price is a plan, which is serial: about 0.8 s for 5 M segments, or 50 to 90 ms for each region of
50,000 on a connected map, as it indexes its neighbours too. Plans are kept from one snapshot to the next.

## Lower bounds for the other regions

A path may leave its region, so the top overlay needs every region's border. Customizing them all for each metric is out of the
question on a continent. A fixed ring of neighbours would not be exact.

A region that has not been customized has the straight line at 195 km/h as its border. If a search's result passes only exact regions, no
other path can be faster. If not, those regions are customized, or their borders fetched, and the job runs again. Jobs need not know. The live borders would be
tighter for `avoid`, but they are no bound for a slot, nor where a plan adds turns.

One wrong guess: that the regions of the *result* are enough. Alternatives are chosen among all the plateaus within 130% of the fastest time, and lower
bounds changed which were tried. A test that asks each kind of query under a new slot with the live speeds found it. That search now names all the regions that it reaches.

## The cache

These runs had a connected map of 1.5 M segments in 28 regions, four query nodes and 230 calls a second, all on three shared cores.

| What was seen | Change | After it |
|---|---|---|
| Calls waited at every switch, as renewal began only once the snapshot was reported as staged | The report waits up to 1 s for the metrics in demand. A view's top overlay is made from the one before | After the first 6 s, no route took over 36 ms |
| With more in use than 256 MB holds, every part was made again and again, and 746 routes failed in 15 s | A part in steady use is not dropped, and a new one is refused | Shown only by a unit test. With 1 GB none failed |
| An idle part kept alive the old live cells that it shared, outside any budget (found by reading) | Only its plan and layout stay | |

Avoiding metrics share cells with the live costs, so they must lie in the same heap. A full heap would make the live metric start again in a new one, so
they get it only while half is free. A slot shares nothing, and has a heap of its own that goes back to the system with it.

## Timings

`bench/metrics` on a generated region of 5.0 M segments with 30,000 drivers and no learned week. The whole cluster and the callers shared three
cores with compilers, so every figure is high. Three rounds, in turn:

| Metric | First call, ms | Ready, µs of the answering thread |
|---|---|---|
| Live | | 167, 171, 177 |
| Live, beside eight callers of random slots | | 172, 166, 168 |
| A far slot | 341, 505, 902 | 215, 192, 232 |
| In an hour | 855 | 213, 211, 270 |
| No tolls | 844 | 262, 243, 314 |
| No motorways | 1,025 | 250, 272, 331 |

The live p99 was 0.7 to 0.9 ms, and 0.8 to 1.2 in the flood. The node had 2.0 GB before the flood, and at most 3.9 in it, with a budget of 2 GB.

Metrics have no block labels, as they stay within twice the live call without. A slot's first call misses its 300 ms. In a profile of the flood, nearly half of the
customizing was the kernel clearing new pages; the far slots took 434 to 2,158 ms of the node's CPU for the same work. A spare heap that is faulted in ahead would hide that,
but would take 450 MB on every node, and was not built. A near slot that changes less often than the snapshots [came later](forecasts.md).

## A new slot with a week

The timings above had no week. With one (`bench/metrics --history`, 5.1 M segments), the forecast took 220 to 320 ms, which is twice the customizing. It decoded and averaged
the whole week for each slot, a third of that time on one thread, and a near slot did so for every snapshot.

| Change | By the profile |
|---|---|
| Slots of one week share what holds at every hour, for 12 bytes a segment. It is summed in integers, so on every thread | The forecast takes 80 to 140 ms |
| A slot is written over the one that it displaces | No page is cleared or given back once the budget is full |

| First call for a far slot, ms | Into fresh memory | With the budget full |
|---|---|---|
| Before | 834 to 1,258 | 369, 370, 540, 600, 777 |
| The first change | 813 to 1,427 | 327, 364, 404, 489, 614 |
| Both, on a busier machine | 901 to 1,251 | 436, 458, 476, 569, 571, 590 |
| Both | 851, 926 | 215, 287, 322, 372, 396, 413, 423 |

Each row is one run, and the cluster shared four cores with compilers. In the last, the node got about 2.4 of them, and a slot took 0.66 to 1.0 s of its CPU, staging included.
So 300 ms is in reach of four free threads, but was not shown. Fresh memory misses it by far. Clearing 450 MB then takes about 2 s of CPU, probably as this virtual machine's host must first
supply the pages: those that were just freed cost a fraction of that. Avoiding tolls or motorways took 0.8 to 1.3 s.

## Metrics under faults

[A run of the promises](audit.md#what-the-new-calls-found) had 89 calls with `avoid` or a departure fail on a small map. We guessed at the faults, but its record had such waits throughout, and a run
with none had them too.

- **Plans.** Its clients open or close a road every few seconds. Each region of each metric was then planned again, by one thread. In a small region nearly all of that is the search for
  a main network of 20,000 segments, which its neighbours repeat. Parts now share those searches and the detours (`closures/survey.h`).
- **The order.** Calls waited behind the renewal of every part that was used in the last 15 s. A part that a call waits for now goes first, if its metric is in demand.
- **Blobs.** Weeks and overrides were fetched when a slot needed them, on that same thread. So a frozen ingest node held up every metric, and with none a new slot failed. A node now keeps those of its regions,
  for up to 8 bytes a segment.

With no fault, on four crowded cores, the median of those calls fell from over 3 s to 72 ms, before detours were shared. With seed 9802's faults, no judged call failed while the ingest nodes were down, where 44 had.
But others still timed out, matching calls too: that run had eight cores, and this one four, which its clients and other nodes fill. Customizing gives way to them, and took six times its CPU time.
So the seed has not been seen to pass at strict timing. Plans are still most of that CPU, as any closure starts a new survey. One that is mended in place was not built.
