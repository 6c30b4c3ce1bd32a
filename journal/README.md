# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and what went wrong. Figures
here date from the decision; the [docs](../README.md#docs) have today's. *The prototype* and *the starting design* are an
untuned study that came before this code.

| File | Decides |
|---|---|
| **Maps** | |
| [Generator](generator.md) | How to make a country that is no easier than a real one |
| [Import](import.md), [pitfalls](pitfalls.md) | Restrictions via ways and service roads; other engines' bugs, each with its test |
| [Cells](cells.md), [regions](regions.md) | How the map is cut, and where sharding stops |
| [Snapping](snapping.md) | The spatial index, and which road a point gets |
| [Map switch](map-switch.md), [OSM identity](osm-identity.md) | Changing maps under load; carrying speeds and overrides over |
| **Searches** | |
| [Overlay](overlay.md), [its rivals](overlay-rivals.md) | Dense matrices for every bisection, against a sparse hierarchy and a multilevel Dijkstra |
| [Calls across regions](calls-across-regions.md) | Exact answers from nodes that each hold a part |
| [Baseline](baseline.md), [feature times](feature-times.md) | What later versions are measured against; the slow paths beside the main one |
| **Traffic** | |
| [Map matching](map-matching.md), [speeds and jams](speeds-and-jams.md) | From fixes to roads; quick jams against false ones |
| [Probe backlog](probe-backlog.md), [takeovers under load](takeover-under-load.md) | Bursts, and taking over a region without overloading the store |
| **Cluster** | |
| [Majority store](majority-store.md), [publishing](publishing.md) | Durable probes with no leader; who makes a snapshot, and how old it is |
| [Placement](placement.md), [etcd](etcd.md) | Which node holds a region; why nothing waits for etcd |
| [Transport](transport.md) | The HTTP server and its cost |
| [Floors and retries](floors-and-retries.md), [balancing](balancing.md), [overload](overload.md) | What a client does with a call, and what is refused first |
| [Mission load](mission-load.md), [tail latency](tail-latency.md) | What only the whole cluster showed; why matching calls have threads of their own |
| **Operating** | |
| [Defaults](defaults.md) | Which caveats became safe defaults |
| [Operations](operations.md), [packaging](packaging.md), [live map](live-map.md) | Metrics, stopping and limits; the packages; tiles of live speeds |
| **Checking** | |
| [Simulated world](simulated-world.md), [load and verify](load-and-verify.md) | A truth to score against; latencies and answers that can be trusted |
| [Store simulation](store-simulation.md), [fault testing](fault-testing.md), [audit](audit.md) | Seeded faults in one process; faults on real ones; the promises checked from outside, under the mission load |
| [Assumptions](assumptions.md), [structure](structure.md) | The code against what it relies on, and as a newcomer reads it |
