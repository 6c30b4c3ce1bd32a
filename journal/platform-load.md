# A load that sends the matching call as dispatch does

## The problem

`kestrel load` drew 50 new points for each matching call, within 3 km, and asked for times only. `--hints` and `--trails` replayed a fixed pool.
Real dispatch asks about the nearest drivers of one fleet, asks about each fix several times, wants distances, and times drivers who are finishing from their drop-off.
Each of those changes what a call costs, so work on its speed needs a load that has them. The manual describes [the result](../docs/testing-tools.md#a-platforms-load).

## The design

The simulator's `Simulation` drives the fleet and pushes its probes, as in `simulate`. It gained a listener and a lead-in, so that the first call has every driver, with a full trail.
The listener feeds a `Roster`, which is what a dispatch service knows. `Load` keeps its open loop, its callers and its record, and takes its matching calls from the roster.
Dispatch sees what the cluster sees: fixes that are noisy, lost, late or repeated.

Only the chosen designs were built, so the others have reasons and no numbers.

| Question | Chosen | Not chosen |
|---|---|---|
| Finding the nearest 50 | A grid of 730 m cells with a lock each, searched in rings until no nearer driver can remain | An R-tree needs one lock for 800,000 moves a second. An index that is rebuilt every second gives stale fixes |
| Who is free | A function of the driver's id and the time: 400 s free, 710 s busy, 90 s finishing | Giving each pickup to a driver. 52,000 trips a second would use up the 8 M drivers in minutes, and the calls would depend on the answers |
| When a fix is placed | Once, as it arrives, for each driver who is free or finishing. Calls see it only with its hint | Placing at first use puts two round trips into a matching call, and breaks the chain of hints of a driver who is seldom asked about |
| Rounds | All cities at one instant, as in `--continent`, with each batch from one city | A phase for each city is gentler, and would hide the worst case |

`Roster::write_source` is the one place that says how a finishing driver is timed: by `via`, or in the first runs below from its drop-off.

## First runs

Porto, 45,000 drivers, 150 single calls a second and 150 in rounds, for 10 s through the library. One node of each role shared three cores, and the tool had one.
The machine's load average was 55 to 100 on 32 cores, and the tool called itself late in most runs. These are single runs, not in turn. They show that the tool works, and rank nothing that is close.
The query node's CPU is that of the whole run, with its snapshots.

| Program | `--placing` | Query node's CPU, s | Matching p50, ms | p99 in the worst 10 s | A round's p99 | `Place`'s p99 |
|---|---|---|---|---|---|---|
| 0.10.0 | `plain` | 0.97 | 1.5 | 14 | 141 | |
| 0.10.0 | `trails` | 5.3 | 5.5 | 27 | 1,275 | |
| 0.11.0 | `plain` | 1.0 | 1.0 | 7.9 | 40 | |
| 0.11.0 | `trails` | 5.5 | 3.0 | 14 | 487 | |
| 0.11.0 | `hints` | 1.8 | 1.0 | 8.7 | 53 | 15 |

No call failed. A fix that was used was in 3.4 calls, every call had 50 drivers, and 17% to 18% of them were finishing.
With hints, 64% of the drivers in calls had one, because finishing drivers have none and the first 4 s are two fifths of so short a run.

## The tool's own cost

The same fleet with 4,000 single calls a second on one core, in three runs in turn. The fleet's own 0.05 cores are subtracted, except in the last row, which has none.

| Calls | µs of the tool's CPU a call |
|---|---|
| `--platform`, the library | 77, 87, 81 |
| `--platform --via http` | 86, 81, 88 |
| `--platform --via grpc` | 91, 87, 115 |
| The older `--with-distances`, the library | 104, 92, 111 |

The search for the nearest 50 is about a fifth of the profile, the kernel another, and nothing else has over 4%. With 600,000 drivers a fix cost 1.6 µs, its push included.
At those costs the full load would take about 4.5 cores for its matching calls and 3.2 for its fleet, before placing. That is an estimate: nothing was run above 4,000 calls or 150,000 fixes a second.

## Wrong guesses and limits

- The share of fixes that were used first came to 101%, as calls used fixes from before the start. A fix now counts when it is replaced.
- A finishing driver does not really drive to its drop-off, and is free wherever it then is. Bicycles move by the cars' model, on their own roads.
- Drivers do not gather where demand is, so reuse at a venue is higher than on a real platform.
- A round's calls are drawn in the second before it, so their fixes are up to a second older than a single call's.
- The tool does not count retries or `ignoredHints`.

## At full size

[The first run on many machines](where-the-time-goes.md) needed three things more. Only the chosen designs were built.

| Question | Chosen | Not chosen |
|---|---|---|
| How do processes share the load? | Each has a strip of the map with its drivers. It draws the pickups of the whole platform and drops the others', so the hot spot's shard sends about 37% of the calls | With a share of all drivers each, the nearest 50 would lie √N times as far away. With all drivers each, every fix would be placed N times. Touching towns make too few metros to deal out |
| How do stock clients outlive a node? | `--balanced`: the rules of the shipped balancers, inside the tool | HAProxy took 8 cores for 36,000 calls a second, and would be measured in place of the cluster |
| Where does a call's time go? | One call in 50 asks for `Server-Timing`, which gained `hop`, and gets a line in a file | Histograms of each phase cannot say what the slowest calls had in common |

The six shards took 14 cores for the whole load without `Place`, and their own lateness was under 4 ms at p99, except on a machine whose host took its cores.

A fleet that starts again has the same ids in other places. That cost the traffic nodes far more than any load did, so a run now changes its rates by orders, and keeps its fleet.
