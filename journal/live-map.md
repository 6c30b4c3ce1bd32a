# The live map

The page has to show 20 M segments whose speeds change every 5 s, from a node whose real job is answering calls in
microseconds. One design was built and measured; the options beside it were judged on paper. Figures are from a busy
32-core shared AMD EPYC VM, on the generated 20 M map with 600,000 simulated drivers.

## Tiles

| Option | Verdict |
|---|---|
| Tiles made with the map, and speeds joined in the browser by segment id | Every feature then needs its own id, so far zooms cannot merge roads, and every map file grows for a page that may never be opened |
| The snapping index (`segments_in_box`) | It lists all of a box's segments before any can be left out by class: 20 M at zoom 4 |
| **Runs of 128 segments, each with a box and a count by rank** | Segments are in cell order, so a run lies in one spot. 156,000 runs are scanned for each tile, with no tree |

The index took 0.75 s to make. The tile over the largest downtown, fetched over loopback, median of three:

| Zoom | 0 | 3 | 6 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| ms | 52 | 32 | 23 | 8 | 51 | 32 | 18 | 5 | 9 | 7 | 3 |
| kB | <1 | 3 | 14 | 13 | 89 | 74 | 43 | 13 | 16 | 32 | 9 |

A screen is 6 to 12 tiles, and the next snapshot outdates them, so there is no cache.

Far zooms snap every point to a grid of 1,024 and drop repeated edges. That keeps roads joined with no chaining of
segments and no line simplification, and lets the slower of two directions win. Which ranks a zoom shows is worked out
from the map's own fullest tile, since fixed zooms would suit either the demo's town or a metro of 5 M segments, and a
choice for each tile would show seams. Cells are shown by colouring their roads, since outlines of cells that are cut
by roads, not by area, overlap.

Headless Chromium at 1440 by 860, drawing in software, settled 0.5 to 2.2 s after a jump to each of eleven zooms from 4
to 17, and took 48 to 212 ms a frame. It was not measured on a graphics card.

## Staying out of the way

Drawing runs at nice 19. `SCHED_IDLE` would give way a little sooner, but gets a fifth as much of a busy core. The
thread shares only two short locks with the server: its queue's, and that for posting a reply.

A query node was held to four cores and given 5,000 matching calls a second by `kestrel load`, for 8 s at a time, with
and without 80 connections asking for tiles as fast as they could. About 48 tiles a second were drawn, and the rest
refused. No call failed.

| Matching call, ms | No tiles | Flood of tiles |
|---|---|---|
| p50 | 1.36, 0.97, 0.97 | 0.94, 1.06, 0.83 |
| p99 | 11.3, 30.2, 9.3 | 5.3, 6.6, 4.7 |

The machine's other work decides these tails, so they show only that the flood added nothing visible.

Speeds come through the snapshot calls that every node serves to tools, and not from the query engine. So the page works
on any role and for regions that the node does not hold, and pins none of the engine's snapshots.

## Orders

The simulator is another process. Calling it straight from the page would need a second open port and a cross-site
exception for exactly the calls that must have none. So a node passes orders on, as an admin's call, and has no such
path unless it was started with `--demo-simulator`.

## MapLibre

It is not committed. `scripts/build` unpacks the one package with `npm pack`, and the assembler's `.incbin` puts three
of its files into the program. A plain CMake build without them still works, and its page says what is missing. Labels
use the browser's fonts, so there are no glyph files.

## What a first use of the other interfaces found

- `probes push --url URL FILE` took the file for a second URL, read an empty standard input, and reported success.
- A mistyped command got only "A subcommand is required". `HEAD`, which health checks use, got 501.
- Six commands had no `--json`.
- In Python, a numeric driver id or `time.time() * 1000` failed a whole batch, and a route's line came only encoded.

## What a new user met

The page was tried in a browser as a new user would, and eight things misled.

| Seen | Cause | Now |
|---|---|---|
| A jam lay on another road or direction in 7 of 16 tries | The simulator picked a main road nearby at random | The page sends the place and heading of the route, or of the line under the pointer |
| The route hid the jam's colour | It was drawn over the roads | It is an outline under them |
| An answer stayed "3.6 s old" after its node had died | The age was drawn once, and a status call waited 65 s | The age ticks in the page, and a status call waits 5 s |
| A black map after 7 s of 429 | MapLibre does not ask again for a tile that failed | A protocol handler asks until it succeeds, so the tile never fails |
| A burst showed as "0 probes waiting" | Matching 500,000 fixes takes less than one poll | The headline gives the probes that no snapshot covers yet |
| A reload lost the jams | The page kept the list | Every order's reply lists them |
| A mistyped admin token replaced the good query token | One slot, written before the node had judged it | A slot for each purpose, written once the node has taken the token |
| The driver list was 0 px high on a phone | It was the only part that could shrink | The panel scrolls |

A second try found seven more.

| Seen | Cause | Now |
|---|---|---|
| A jam on a quiet street changed nothing | No simulated car drove there | The page's order adds `cars=30`. Other orders add none, as their jams are timed by what the ordinary drivers show |
| A killed node left an empty table | The page knew only its own address | It names the node, and links to others from the last status |
| An old error replaced each notice | Every refresh showed it anew | It shows only when it changes |
| A second page missed a new jam | It asked only while it knew of one, and asking needed the right to order | Every page asks every 3 s, with the right to query |
| A phone's panel hid the pickup, and forgot the tapped driver | The panel grows with the answer, and rows knew only hovering | The map moves if a panel hides a stop, and a click chooses |
| A phone had no key and no way back | They were hidden for room | They share a card with the views |
| A reload forgot the view | | It is in the address |

## A third try

| Seen | Cause | Now |
|---|---|---|
| A missing toll-free route was "no road", and a toll road "closed" | A node treats avoided roads as closed ones | Only in those two cases, the page asks again with nothing avoided. A reason in the API would have been a new field for one page |
| A phone's notice hid the route and its time, and stayed | The panel grew after the map had been moved, and scrolled from the top | The time and the best drivers come first, the map moves after a notice too, and a tap dismisses it. On its side, the panel is at the left |
| A tapped road's tooltip stayed, with a letter to a line | A finger never moves off, and the box shrank at the edge | It goes after 3 s, and is moved in |
| A reload or another node forgot the question | Only the view was in the address | The clicks and options are there too. Jam and Burst never are, so that a link gives no order |
| UTC in the citation; two jams for a double click; no keyboard | | Local time, with the metric's name as its title; the second click is ignored; rows take the focus and keep it |
