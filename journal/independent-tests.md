# Independent tests of 0.9.0

The new rules for ages, devices, closures and local time were tried on running clusters, with inputs that they were not written
against. Every cluster had one ingest node and no faults. Figures are from single runs, on drawn roads unless a map is named. The
scripts were not kept. Of the open bugs, only the first has a test.

## What was tried

| Subject | Inputs | What held |
|---|---|---|
| Closures | Monaco, Malta and Porto, with 5% to 15% of the ways closed, an eighth in one direction, boxes, all bridges and tunnels, or all main roads. Each map whole on one node, and in regions of 700 to 12,000 segments on four nodes that could hold 62% of it | 194,000 pairs were the same on both clusters, and equal to Dijkstra's search of the export. No route entered a way that was closed whole, and each driver with no time was listed. OSRM's tables and steps, the Python client, `verify` and `explain` agreed |
| Ages | 36 feeds of 60 drivers, for 13 minutes: shuffled, uploaded in bulk, repeated, late, fading, relabelled, frozen, or with wrong clocks | Feeds that lost 85% or more of their drivers were degraded after ten minutes. No unmarked answer had an older jam, except [under fast clocks](#fast-clocks-and-a-late-batch) |
| Devices | Over 60 kinds, each on a free road, at 18 km/h, in a crawl and in a standstill; 27 also at lights and kerbs | Jams showed under mph, knots and mixed units, constant or random headings, constant speeds, restamped copies, and distance filters of up to 50 m |
| Speed files | Faster and slower than the road, two at once, loaded again each minute, and with `ignore` | None hid a crawl or a standstill, unless `ignore` was set |
| Local time | One map with 33 time zones, some at borders or with odd offsets; 34 files of holidays | Every rule followed its own clock |
| Requests | Four kinds of unknown protobuf field in every method, nested too; profiles; drivers with odd numbers | Unknown fields were refused. An odd number cost only its row. Malformed JSON, such as a `null` driver or a bare `NaN`, still fails the call, as a bad coordinate does in OSRM's API |

No node crashed.

## Found and fixed

- **A plain route ignored gates.** With no positions asked for, it took a short cut past the search for detours: 981 s in Porto, where
  the matrix had 101 s. That hit 39 of 15,130 pairs, and none of 6,475 after the fix. `verify` had agreed with every recorded call.
  That short cut needs labels, so `RandomClosures.*` caught it only once its worlds had them.
- **A driver at the end of a closed bridge got no time to the shut-in village ahead.** In Monaco, with ways 123008093 and 122969447
  closed, 18 m earlier it was 11 s. The village's own street had been ranked as a way off the bridge, and its direction that ends there won.
  A driver now keeps the shut-in streets at their junction, beside the way off.
- **A route with a waypoint was `not_found` though each leg had an answer.** All three points were shut in, and the waypoint was moved to
  where the driver could not get. Leaving it in place whenever the driver is shut in would fail one in a shut-in town, whose waypoint is
  in a trap. So the search gets both places, and prefers the waypoint's own.
- **Lines of holidays were misread.** `not,2027-01-08` and `2027-01-08,false` added the day, and `2027-01-08,US,CA` added it in New York.
  They now fail the build.
- **Uploads that go backwards degraded a healthy place.** Each phone uploaded every two minutes, newest fix first, a fix a second. [The first cure was none](quorum-of-drivers.md#fixes-out-of-order), and a later one follows such fixes.

## Open

The road in the traffic scenes is a straight primary one with a limit of 50. The trip is 1.8 km of it, and takes 152 s when free.
Phones send every 4 s unless the scene says otherwise.

### Trips that end in one street

Every 12 s a car brakes for a random spot in the same 300 m, and its phone stops sending below 2 m/s, as an app may when a trip ends. No
probe drives past. Within seven minutes the trip took up to 615 s. 0.8.0 gave 153 s.

That slowed 32 of 48 such roads by over 45 s, and none of 27 where a probe passed each minute. A [later rule](devices.md#drop-offs) has made it rarer.
[`silent_lines.cc`](../src/traffic/match/silent_lines.cc) takes three cars that fall silent, each behind the last, for a line, and that
happens by chance. A phone that kept its interval while it slowed has no distance filter, so its silence need not count.

### Fast clocks and a late batch

All of a town's clocks are 280 s fast. Its feed stops during a crawl, and 700 s later the last batches are sent again. Answers go from degraded to
unmarked, with an age of 441 s and the old jam. A feed that becomes 11 minutes late does the same. With true clocks both stay degraded.

A driver is forgotten after ten silent minutes, so the repeats count as new, at their own times. Remembering drivers, and the lead of their
clocks, for the five minutes more by which a fix may be ahead would probably mend it.

### A frozen gateway

Fixes have no speed. From one moment on, each driver's last place is sent again every 4 s with a new time. The free road takes 810 s
after 200 s, and 1,389 and 1,979 s in two runs before the answers are degraded. 0.8.0 gave 1,977 s after 200 s. [`Repeats`](../src/match/credit.h) believes
a device that has never leapt, even if it stops from 43 km/h on the spot. With speeds in the fixes, the road stays free.

### Coarse places

| All phones | True time, s | Answers | 0.8.0 |
|---|---|---|---|
| Four decimals, every second, no speed | 360 | 171 to 239 | 207 to 267 |
| A speed of 0 for none, and an `accuracy` of 30 | 360 | 155 to 261 | 152 |
| A new reading each minute, repeated in between | 152 | Down to 97 | The same |
| A distance filter of 100 m, in a standstill | Over 400 | Free for over 160 s | Free |
| One of 200 m | Over 400 | Free after 280 s in one run of two | Free |

### At the edge of shut-in streets

These are on Monaco's extract. Points are longitude, latitude and heading. Both are mended, and `NavigatingInMonaco` tests them.

| Closed ways | Call | What happens |
|---|---|---|
| 176395396, 176757512, 120114109, 177380385, 200998964, 176082025, 120114107 | `Route`, then `Navigate`, from 7.4170423, 43.7317571 to 7.4170036, 43.7313977 | The route takes 106 s, and `Navigate` answers `not_found`. Probably the heading that `start_of_best` lends puts the driver on a shut-in road. With a twelfth of the ways closed, that happens to one trip in 3,000. 0.8.0 answered |
| 176075907, 164338230, 159170522, 120062665 | The same, from 7.4184656, 43.7342598, 293.4 to 7.4822326, 43.765497 | `Navigate` takes the driver to be 15 segments on, and gives 711 s for 782 s. So did 0.8.0 |

### A place that is read as a name

Any text in a line of holidays may be the day's name. So `2027-01-08, California`, `2027-01-08, España` and `2027-01-08 PT ANO NOVO`
hold in the whole map, and so does a line of JSON with a zone. The build warned only if the map had several countries.
Such a line now fails the build of a map with several time zones. Within one zone the text is still the day's name, as the manual says.

## Batches, hints, traces, backups and the new log

A second set of tests, again single runs on small clusters, whose scripts were not kept. No node crashed.

| Subject | Inputs | What held |
|---|---|---|
| Batches, hints and trails | Porto in 9 regions on four nodes, three with part of the map. 100 closed boxes that changed every 3 s, and a map switch. Trails shuffled, repeated, cut, untimed or with wild numbers | 30,000 calls had the same reply on a second try at any node, with older hints, and in a batch. 18,000 pairs had `Route`'s time, and its distance if asked |
| Gathering | 32 Python threads and the C++ library, while a node was killed and another frozen | 34,000 Python calls, 24,000 of them gathered, had their answer or error as alone. No C++ call failed, and 904 sampled ones were exact |
| `Match` and OSRM's | 1,700 odd traces, and 20,000 random, parked or offshore fixes | Lines, legs, steps and annotations agreed in length. The worst took 6 s of CPU |
| Backups | 12 MB of speed files. 17 taken around a map switch, and others with a node dead or frozen. Six restores, five with the command and nodes killed. TLS and tokens | Each restore had the same 1,600 times, and a higher id. A damaged map in the folder failed the next backup |
| The store and seals | Folders of 0.8.0, then 17 rounds of killing some or all nodes, and filling one to three disks, under pushes | 4,099 receipts were covered, and each override had its last confirmed value. No id went back, and answers were exact |
| Feeds | 20 kinds, each on a free road, in a standstill, in a crawl and at a drop-off | Late feeds and fast or erratic clocks showed each jam, and no false one |
| gzip | Cut, padded, empty, and 1 GB packed | Each got a clear error. So does a valid stream of two members |

### Mended

`Match` got 100 trips of 1 to 4 km in Porto, with a fix every 4 s and GPS error that persists for 30 s. *Fair* is within 2% or 50 m.
The limits of a stand were chosen on these trips. On Malta with another seed, `kestrel_bench traces` went from 95.5% to 95.9% at 4 s.

| Case | Before | After |
|---|---|---|
| Fair trips with a speed of 0 for none, at 2 m/s and 5 m of error; at 8 m/s and 15 m | 19; 66 | 100; 96 |
| Fair trips with no speeds, 15 m of error and a wait of 10 minutes; of an hour | 81; 45 | 96; 90 |
| Fair trips that creep at 0.5 m/s; at 1 m/s | 100; 94 | 98; 98 |
| Trips over 10% off with a confidence over 0.8, at a stated accuracy of 90 m | 34 | 0 |
| Of 1,000 drivers with a trail of bare places, who have stood two minutes: times over 30 s off | 339 | 55 |
| A free road of 152 s, after a gateway freezes and gives its repeats a speed of 0 | 1,169 s | Free |

A stand now keeps one fix a minute. Dropping those too was worse (87 after an hour), and so were stretches of two minutes (83).

### Left open

The wait, the times and `closed` [were mended later](steps.md).

- With no speeds and 25 m of error, a wait of 10 minutes still makes 28 of 100 trips over 10% off, with high confidence.
- The cars that stand at a drop-off when a gateway freezes show as a jam of over 500 s.
- The usual drivers are [taken over from 0.8.0's count of fixes](quorum-of-drivers.md#seals-of-080), parked phones' included. After 1,000 of those had
  flooded it, a place at the edge of a healthy fleet of 1,500 "usually had 2,185", and was still ageing five minutes later.
- A trail whose times are missing, or in seconds, is ignored, though the reply has `withTrails`. `Match` finds no path if times are seconds from 0.
- A trail with a speed of 0 for none can place a slow driver worse than its heading alone: 50 against 35 of 1,000.
- Near closures, `Navigate` called a new route `closed` for 4 of 6,500 drivers with odd trails. That was not traced.

## Profiles, departures and maps in parts

Most of these ran on Porto with four profiles in 32 regions, under closures for now, for tomorrow and for single profiles. Calls drew their profile,
`avoid`, time and other fields at random. Figures are from single runs.

| What | How | Result, once mended |
|---|---|---|
| Node against node | One node with the whole map, against five with parts, on 12,000 calls of every kind | All equal, alternatives too |
| Call against call | In those: `Batch` against single calls, `Matrix` against `Route`, and hints and trails under other profiles | All equal |
| Dijkstra on exports | 2,391 pairs of mixed fleets, with history and live traffic | 26 differ, all in a slot other than the departure's, whose positions the reply gives. The two that were looked at end in a closure that only the first slot has |
| Faults | A query node killed, emptied and paused, then all ingest nodes killed, then a restore from a backup | 3,774 answers equal those before. A slot that was not yet customized is `unavailable` while no ingest node runs |
| Map switches | From a map of 0.8.0 to four profiles, with 600 ways closed. To a revised map under calls | No turn entered a closed way, in any profile. Only calls for a dropped profile failed, and mean forecasts moved by under 2% |
| Local time | A vendor's week with a slow hour, on nine dates | It keeps its hour in summer time, and is gone on holidays |
| `history import` | Killed, then run twice at once while the traffic node was killed | The same 248 answers as after one clean import |
| `Navigate` | 3,040 routes with 1 to 4 stops, from their starts | All within 8 s of the route's time |
| `Isochrone`; OSRM | 3,000 points against `Matrix`; 198 routes and tables against `Route` | 98.8% agree; all times agree |
| Maps with no cars | Three sets of profiles on Monaco | Each call works or is refused |

### What broke

| Fault | Cause |
|---|---|
| A bicycle's pickup in a closure was moved to different places from call to call: 18 s or 209 s away | Each thread's notes on open tiles were kept by map, and profiles share a map's id |
| After all ingest nodes restarted, calls with `avoid` or a time briefly got `failed_precondition` | The new leader's first views had feature level 0. Every node now reports the level that it has seen |
| During an upgrade, a bicycle got a car's time, and a closure for tomorrow began at once | A new node passed the fields on to one of 0.8.0. It now refuses them |
| A speed file with a start had no effect, after the same file had been loaded with none | Both had one key in the cache of metrics |
| A vendor's speeds for later, or for motorbikes alone, changed no time | They are now refused |
| A switch to a map that lacks a profile was refused for roads that "lie off" it | It now names the profile |

### Still open

After two days of cars' history, a matrix's mean time was 920 s now for both cars and taxis. Ten minutes ahead it was 963 s and 814 s, and
tomorrow at 08:00, 895 s and 699 s. Only the last is degraded for it. `history import-speeds` fills the weeks of all three motor profiles.

In `speeds export`, 46 of 630,000 keys are repeated. [Known issues](../README.md#known-issues) has the rest.

## Slow regions, split batches and shut roads

Each ran once, on c8c9a790's code.

| What | How | Result |
|---|---|---|
| Batches that the library splits | 430 of 40 to 1,001 calls, some bad or with floors, under live traffic. Of six query nodes, four were paused in turn and one was killed | None failed, and the slowest took 0.64 s. Each had one snapshot, and none went back. 170,874 results could be compared with those of the batch sent whole, and were equal |
| Closures and shut roads | The whole-map reference on 1,000 countries, at three sizes of region, and on 6,000 new nasty towns | All agree |
| Sparse traffic state, whose items now move | Every edit was read for a reference that outlives it | None was found |
| A region that is over 90 s behind | 27 regions took turns on one traffic node, and `probes push` sent 44 sound rows | 0.8.0's command got a success, and dropped seven as bad. The new one stored all |

**That lost data** for every sender that repeats only what failed, and by reading for both libraries and `simulate`. Such a batch is [now refused](lost-zone.md#rules-that-went).
In the same scene a push then got 429. Both commands tried for a minute, failed, and named the line to push again from.

Reading also found that a vendor in the stalest place that a matrix passes hid other stale places from its age. That is mended, with a test.
