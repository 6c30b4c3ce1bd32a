# The third stage of 0.11.1

This stage took the faults at the limits, and then lost data, wrong answers and security. [The run at the brief's size](where-the-time-goes.md#the-fifth-run) has the cluster's figures, and the [known issues](../docs/known-issues.md) what is left.
The second stage's work had been refused by CI, for [a fault of an oracle](bugs/oracle-misjudges-start-at-stop.md), so it lands with this one.

## What testers found

All testers were models, and showed each bug on real processes.

| What they tested | New bugs | Caused or left by a fix of this release | Still open |
|---|---|---|---|
| Clients, connectors and feeds | 5 | 3 | None |
| The operator's tools | 5 | 4 | None |
| A record under faults, near the limits of load | 2 | None | None |
| This stage's fixes to takeovers, switches, links and memory | 3 | 3 | None |
| Those to the store and to keys | 4 | 4 | 1, and 1 in part |
| Those to jams and trips | 6 | 6 | 3, all of tunnels |

So once more the first version of most large fixes broke something. The fixes of those last 13 have had no tester, and nor have the changes to feeds, to HAProxy, to gRPC and to the live map.
A fault run found [one more](bugs/pickup-in-middle-of-closed-street-moves-too-far.md), the run at the brief's size [another](bugs/first-calls-under-new-map-fail.md), and seeded tests several.

## What was undone

- [The sums for young jams](jam-sums.md#why-it-is-not-served) made times to a pickup worse under a dense fleet.
- [Reaching a point just behind a stop](bugs/pickup-behind-drop-off-circles-block.md) let a route through close waypoints take no time.

## What is worse than in 0.11.0

- [A lost sender can make a free tunnel pass for blocked](bugs/lost-sender-blocks-free-tunnel.md). A standstill in a tunnel is still missed if its phones have an `accuracy` of over 150 m.
- A late feed that joins a prompt one is marked only in its third minute, and an early stamp on a driver's second fix can jam a road.
- A driver who is just past a stop can get a slower trip. On nodes of the advised size, more departures fail at a slot's end.
- A traffic node takes a tenth more CPU, and up to 100 s to be ready. Commands need `--trusted-network` for tokens in clear, and a few sound speed files with no last line end are refused.

## What was not done

- Departures and `avoid` under load (K34), an override under a starved owner (K37), rebooted voters (K39), a frozen node behind HAProxy (K40), and a lagging region that holds up others' batches (K33).
- A power cut still takes over 30 s to recover from, and calls that fail in calm (K36) were not traced.
- The motorbike in a plain jam, lying and crawling phones, and jams that a summary loses (K6, K11, K31). Shut gates are marked, and not mended (K12).
- The wider check of the promises, and most of the loosened tests and narrowed promises.
- The planted bug `copies-differ-within` is no longer caught, so `plant-store-bugs` fails. Seed 776 of the wider ledger fails by the known limit of level 2.

## The soak

`bench/split_map` ran for two hours on 4 M segments with 15% of their platform's load, through the library, and seven departures a second beside it. The program was e5a8e7f8, from before this stage's work on memory. No node ended, and none of 59 checked answers differed.

| Own memory, MiB | After 10 minutes | 30 | 60 | 90 | 120 |
|---|---|---|---|---|---|
| The ingest node | 231 | 286 | 318 | 323 | 324 |
| The traffic node | 1,510 | 1,771 | 1,936 | 1,974 | 2,151 |
| The largest query node | 601 | 640 | 650 | 613 | 602 |

So query and ingest nodes are level, and **the traffic node is not.** The soak shared its four cores with builds and tests, and 2.2% of its matching calls and a quarter of its departures failed, so it says nothing of failures.

## Leads that are not traced

- After a map switch with a query node killed in it, four small regions kept one replica for 45 s, in two runs of four. Two drains failed 443 and 16 calls.
- After an outage of three hours and a second power cut, a standstill was answered as 353 s for about 1,050, in two runs of four. Those answers were degraded.
- Large closures make threads wait for pages on a split map. A zero-padded speed that is cut to `0` is taken, and closes its road.
- Traces with no times and a hole after their third fix were right and sure in 165 of 400, where they had been in 210.
- With `stand=0`, a planted jam of 137 s was answered as about 200. `members salvage` asks whether a majority is up while it waits for replaced query nodes' seats.

## The runs of all checks

The first ran beside developers and testers, on 0abadeff. One test failed, whose seal had fixes from after it was made, and which an earlier fix of this stage rightly took for undated. All nine fault runs passed.
A further fault run by a developer broke E6 for [a true bug](bugs/pickup-in-middle-of-closed-street-moves-too-far.md).
Of 76 cases of this round that need no idle machine, 73 passed near the end. `pulse-motorbike-hides-plain-jam` still fails, and `vault-returning-peer-brings-no-import` gives no verdict by a fault of its own.
`pulse-overtaken-fixes-hide-plain-jam` missed 1 jam of 48 in some runs and none in others. Tracing it found [a bug](bugs/swapped-first-fixes-hide-plain-jam.md), which may not be its cause. The cases at the limits were not run again after the last fixes to takeovers.
