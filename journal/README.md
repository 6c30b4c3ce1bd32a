# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and what went wrong. Figures
here date from the decision; the [docs](../README.md#docs) have today's. *The prototype* and *the starting design* are an
untuned study that came before this code.

| File | Decides |
|---|---|
| **Maps** | |
| [Generator](generator.md), [continent](continent-map.md) | How to make a country that is no easier than a real one |
| [Import](import.md), [pitfalls](pitfalls.md) | Restrictions via ways and service roads; other engines' bugs, each with its test |
| [Timed rules](timed-rules.md), [barriers](barriers.md) | Conditions and time zones; waits, bans and closures in a snapshot |
| [Closures](closures.md), [locales](locales.md) | Bans that depend on no speeds; each place's clock, holidays and driving side |
| [Cells](cells.md), [regions](regions.md) | How the map is cut, and where sharding stops |
| [Profiles](profiles.md), [maps in parts](maps-in-parts.md), [room for pages](room-for-pages.md) | A graph for each vehicle, and borrowed speeds; pages that are fetched when read, and the memory that labels leave them |
| [Snapping](snapping.md) | The spatial index, and which road a point gets |
| [Placing's speed](placing-speed.md), [trails](trails.md), [trips from traces](trips-from-traces.md) | Hints, and no table of junctions; placing by the last fixes; `Match` beside Valhalla |
| [Map switch](map-switch.md), [OSM identity](osm-identity.md) | Changing maps under load; carrying speeds and overrides over |
| [Roads and tags](roads-and-tags.md), [steady maps](steady-maps.md) | Access tags, islands, booths and shut gates; a checked map that no writer can change |
| [Explaining traces](explaining-traces.md), [trails and restrictions](trails-and-restrictions.md), [Navigate](navigate.md) | Strays as states of the search; a place within a restriction; one filter, and a token that remembers |
| [`Place`](place.md), [a platform's load](platform-load.md) | A hint that stands for a trail; matching calls as dispatch sends them |
| [Sealed hints](sealed-hints.md), [kept placings](kept-placings.md), [lengths in blocks](block-lengths.md) | Hints that need no check; points that are asked about again; distances with no paths |
| [`via`](via.md), [tours](tours.md) | Drivers who must finish first; a time for each stop |
| **Searches** | |
| [Overlay](overlay.md), [its rivals](overlay-rivals.md) | Dense matrices for every bisection, against a sparse hierarchy and a multilevel Dijkstra |
| [Block labels](block-labels.md), [the rest of a call](rest-of-a-call.md), [cheap snapshots](cheap-snapshots.md) | Hub labels on mid-level cells; snapping, distances and tables; customizing only what changed |
| [The matching call](matching-call.md), [trips and routes](trips-and-routes.md), [shared snapshots](shared-snapshots.md) | Hubs in vectors, and distances by labels; naps, fibers and io_uring; sharing cells and label columns |
| [Batches](batches.md), [lengths of a table](table-lengths.md), [counts](counts.md) | Many calls in one; unpacking paths cell by cell; budgets of instructions in CI |
| [The served call](served-call.md), [allocations and leaves](call-bookkeeping.md) | A matching call's budget and floors, and what makes it wait |
| [Many metrics](many-metrics.md), [forecasts](forecasts.md) | Departures and avoided roads, customized on demand; slots that outlast a snapshot |
| [The period](snapshot-period.md), [stored layouts](stored-layouts.md), [the cost of staging](staging-cost.md) | Fewer snapshots while all is calm; quicker starts; the roofline of labels |
| [Tours](tours.md), [drivers who must finish first](via.md) | Each leg as a trip of its own, under its own slot |
| [Alternatives](alternatives.md), [isochrones](isochrones.md), [steps](steps.md) | Further routes; from times to areas; signs, tolls and stops |
| [Calls across regions](calls-across-regions.md) | Exact answers from nodes that each hold a part |
| [Baseline](baseline.md), [feature times](feature-times.md) | What later versions are measured against; the slow paths beside the main one |
| [The figures of 0.9.0](release-figures.md), [an upgrade under load](upgrade-under-load.md) | Each target beside 0.8.0; from 0.8.0, one node at a time |
| [Timings](timings.md), [peers](peers.md), [feature table](feature-table.md) | Releases timed in turn; Kestrel beside OSRM and RoutingKit; every call and tool |
| **Traffic** | |
| [Map matching](map-matching.md), [speeds and jams](speeds-and-jams.md) | From fixes to roads; quick jams against false ones |
| [Queues](queues.md), [ordinary speeds](ordinary-speeds.md), [ages by place](ages-by-place.md) | Jams that stop and go; waits at lights and quiet suburbs; when a town's traffic is old |
| [A model of delay](delay-model.md) | A fitted model in place of the queue rules, its bounds, and what got worse |
| [Bounds on the model](measured-bounds.md) | Holding a jam to what its cars measured, and what that cost |
| [A quorum of drivers](quorum-of-drivers.md), [like with like](like-with-like.md), [devices](devices.md) | Ages by five sentences; believing a phone as far as its positions bear it out |
| [Late jams](late-jams.md) | Why some jams miss the two minutes, and what was tried |
| [The floor](jam-floor.md), [families](jam-families.md), [sums](jam-sums.md) | A guarantee for plain jams; random worlds for each hard kind; an estimator with no rules, which is not served |
| [Real trips](real-trips.md), [the drivers' key](driver-key.md) | The judge, the bound on jams, and which rules stay; hashes that outlast a secret |
| [Encrypting positions](encrypted-checkpoints.md) | Why checkpoints stay in clear |
| [The learned week](week.md), [its tables](week-table.md) | Where it lives; plain sums for each source, and the fit that is made from them |
| [A damaged week](damaged-week.md), [the week in a switch](week-in-switch.md) | Going on without lost blobs; carrying a week to another map |
| [Layers](layers.md), [the same closures](same-closures.md), [joined speed files](joined-speed-files.md) | The ranking of overrides; one set of them for all metrics of a snapshot; files that have run together |
| [Probe backlog](probe-backlog.md), [takeovers under load](takeover-under-load.md), [recovery that never ended](push-collapse.md) | Bursts; taking over a region without overloading the store; retried batches that starved replication |
| [What a probe costs](probe-costs.md), [checkpoints](checkpoints.md), [the probe log](probe-log.md) | Work that follows the probes; small seals and takeovers; a plain log against RocksDB |
| [A tour is one route](tour-is-one-route.md), [points stay](points-stay.md), [a pair's own slot](pairs-own-slot.md) | Dwells in the plain route's search; a point stays for whoever can reach it; no pair depends on the others of its call |
| **Cluster** | |
| [Majority store](majority-store.md), [publishing](publishing.md) | Durable probes with no leader; who makes a snapshot, and how old it is |
| [One switch](one-switch.md), [one leader](one-leader.md), [etcd](etcd.md) | Snapshots that never go back for any client; who decides, and why etcd went |
| [Lost data](lost-data.md), [clocks](clocks.md), [expiring seats](expiring-seats.md) | When the store stops; no guesses at the time of day; voters that can vanish |
| [Anchors and eras](anchor-and-eras.md), [one time](one-time.md) | Restored volumes and salvages; dates that no step of a clock shifts |
| [Lasting votes](lasting-votes.md), [the senders' clock](senders-clock.md) | Leases through a restart; a witness against a slow calendar |
| [Sources](sources.md), [feeds](feeds.md) | Speeds and ages from one function; each fix at its own time, and what a sender declares |
| [Followers](followers.md), [takeovers from a summary](summary-takeovers.md) | An exact copy of each owner; what a new owner knows without one |
| [One door](one-door.md), [callers](callers.md) | One path for every call, and admission by cost and by waiting; names, shares and tracing |
| [Weighing requests](weighing-requests.md), [classing calls](classing-calls.md), [charged before taken](charged-before-taken.md) | Bounds before decoding; who says that a call is small; one budget for a query node's memory |
| [A safe default](safe-default.md), [one list of what is confirmed](one-list-of-what-is-confirmed.md) | What vouches for an ingest node's disk; what backups, restores and rescues carry |
| [Overrides' lifetimes](override-lifetimes.md), [no minority moves the time](no-minority-moves-the-time.md) | How long an override lasts when clocks step; the median of the boot clocks, and counting each sender once |
| [Each fix once](each-fix-once.md), [old queues](old-queues.md), [late crowds](late-crowds.md) | Whether a fix is new; dating a queue that was learned as traffic; telling an upload from a late feed |
| [Memory for labels](memory-for-labels.md), [slabs](slabs.md) | Labels by what they save for each byte; the allocator for calls, and compiling with a profile |
| [`Place` on a split map](place-by-region.md), [calls near borders](calls-near-borders.md) | Dividing a call by replicas; labels that owe their lengths, and the search by gates across regions |
| [Batches in order](batches-in-order.md), [failures in calm](failures-in-calm.md) | Finishing a round's batches as they came; how long work yields to calls |
| [Restarts](restarts.md), [restore and replay](restore-and-replay.md), [late traffic nodes](late-traffic-nodes.md) | A query node gets its regions back; where a power cut's seconds go on traffic nodes |
| [Feature levels](feature-levels.md) | Two releases in one cluster, and what a node does not understand |
| [Teams](teams.md), [placement](placement.md), [zones](zones.md) | Whole copies and a home for each caller, against regions spread thin; what stays in a zone, and when it leaves |
| [Copies by demand](copies-by-demand.md), [many regions](many-regions.md), [the second hop](second-hop.md) | How many teams; wide borders and a thousand regions; calls that a node passes on |
| [Plans that rest](plans-that-rest.md), [one budget](one-budget.md), [passing calls on](passing-calls-on.md) | One cost for a team's copies; a query node's measured memory; shedding and withdrawing calls across nodes |
| [The near search](near-search.md), [owners first](owners-first.md) | A `via` from leaf to leaf, and the attempts at each target of a call; a lost zone on full traffic machines |
| [Transport](transport.md), [gRPC](grpc.md), [ordinary clients](ordinary-clients.md) | The HTTP server and its cost; HTTP/2 and matching calls first; stock clients and balancers |
| [Busy threads](busy-threads.md), [ranks across nodes](ranks-across-nodes.md), [where the time goes](where-the-time-goes.md) | The floor of a call's transport; overload where nodes ask each other; the main job at full size, beside its limits |
| [Floors and retries](floors-and-retries.md), [balancing](balancing.md), [overload](overload.md), [stalls](stalls.md) | What a client does with a call; what is refused first; telling a stall from an overload |
| [Mission load](mission-load.md), [tail latency](tail-latency.md), [scale-out](scale-out.md) | What only the whole cluster showed; what sets the matching p99; teams and ordinary clients on separate machines |
| [The continent load](continent-load.md), [bursts](bursts.md), [a lost zone](lost-zone.md) | Ten times the mission's calls; the order of large calls; owners' memory and takeovers |
| **Operating** | |
| [Defaults](defaults.md), [hardening](hardening.md) | Which caveats became safe defaults; vehicles, tokens on loopback, and budgets for clients |
| [Operations](operations.md), [packaging](packaging.md), [live map](live-map.md) | Metrics, stopping and limits; the packages; tiles of live speeds |
| [Backups](backup.md), [sick nodes](sick-nodes.md), [slow disks](slow-disks.md), [balancers](balancers.md) | A restore's first snapshot; nodes that run badly; plain settings for nginx |
| [Containers](containers.md) | An image and a chart, tested with no container engine |
| [The manual](manual.md), [finer rules](finer-rules.md) | Its shape, and the finer rules that left it |
| [Kafka](kafka.md) | Committing an offset only for what is stored |
| **Checking** | |
| [One fault harness](one-harness.md) | One list of promises, one recorder and one checker |
| [Replaced tests](replaced-tests.md) | Which of 0.8.0's tests were changed with cause, and which were restored |
| [Simulated world](simulated-world.md), [load and verify](load-and-verify.md) | A truth to score against; latencies and answers that can be trusted |
| [Traffic judge](traffic-judge.md) | Scoring jams against a traffic simulator that we did not write |
| [Store simulation](store-simulation.md), [fault testing](fault-testing.md), [audit](audit.md) | Seeded faults in one process; faults on real ones; the promises checked from outside, under the mission load |
| [Independent tests](independent-tests.md) | Other feeds, devices, closures and calendars on 0.9.0: what held, and what broke |
| [The fixes of 0.10.0](fixes-of-0.10.md) | What was tested, what the fixes broke, and what is left |
| [The gate](gate.md), [many seeds](many-seeds.md) | How each known loss and wrong answer is settled; tests on seeds that they were not written for |
| [The first stage of 0.11.0](first-stage.md), [the second](second-stage.md), [the third](third-stage.md), [its promises](promises-of-0.11.md) | Their targets, what the tests of the whole found, and what comes next |
| [The fourth stage](fourth-stage.md), [its promises](last-promises-of-0.11.md), [the old cases](old-cases.md) | What the release meets and misses, and its last checks |
| [The first stage of 0.11.1](first-stage-of-0.11.1.md), [its changed tests](changed-tests-of-0.11.1.md) | What was fixed, what the fixes broke and cost, and what is left |
| [The second stage of 0.11.1](second-stage-of-0.11.1.md) | The targets for speed, the releases timed in turn, and what the work broke |
| [The third stage of 0.11.1](third-stage-of-0.11.1.md) | What testers and the run at the brief's size found, what the fixes cost, and what is left |
| [A slow node is not a dead one](slow-is-not-dead.md) | Why a late owner keeps its work, and how regions change hands on busy machines |
| [Ending a switch](ending-a-switch.md) | Which seals a map switch makes, and why overrides no longer hold it up |
| [An owner's memory](owners-memory.md) | Where the memory of traffic and ingest nodes goes, and the CPU lost since 0.11.0 |
| [Random keys](random-keys.md) | Keys for hints, drivers' hashes and checkpoints that do not follow from the secret |
| [An HAProxy that is out of CPU](haproxy-out-of-cpu.md) | Seven ways to refuse early, and the one that is shipped |
| [The build's time](build-time.md) | Grouped units, precompiled headers, and a miscompiled coroutine |
| [Bugs](bugs) | One file for each bug since 0.5.0: how it showed, its cause, its fix, its test and its cost |
| [Assumptions](assumptions.md), [structure](structure.md) | The code against what it relies on, and as a newcomer reads it |
