# A shorter manual

## The problem

The manual had grown to 41,000 words, because each fix added its rule and thresholds to a page. Guides, reference and design were mixed: an operator who had lost a disk
read four pages. There was no tutorial, and some figures stood in two places and disagreed.

## The choice

| Option | Verdict |
|---|---|
| Folders for guides, reference and design | Not done. Many headers and protos name pages, and one table in the README groups them as well |
| Cutting the reference to a pointer to `kestrel.proto` | Not done. Programs rely on its sentences, and the fault tests' oracles are written from the rules for times, placing and the map file |
| **One job to a page, with thresholds left to the headers** | Done. A test runs the tutorial, and checks every link in the source and in the package |

The packages lack the journal and the source, so links to those become plain paths when the pages are installed.

## Plain sentences

That cut squeezed as much as it left out. A trial of 0.10.0 as a new user had to read many sentences twice, met words such as seal, quorum and slot with no explanation, and found a damaged week ahead of vendors' speeds.
So the pages were written again for 0.11.0. Each starts with its purpose, explains a term where it first appears, and puts daily use first.

Full sentences take more words, and [the finer rules](finer-rules.md) left to pay for them. The 27 pages on use and design went from 34,600 words to about 32,500.
No page was split or renamed, since headers, protos and the journal link to their headings. The pages on use lost least, as nearly all that they hold is a limit or a default that somebody relies on.

**Sizes for one city.** Porto's 157,000 segments ran under `kestrel up --traffic 2` on two shared cores, with `simulate --drivers 10000` and `load --via http` at 100 matching calls, 200 trips and 200 routes a second. This is one run, read from `/proc` between its 120th and 420th second.
The eight nodes took 0.22 cores and 0.8 GB in all, and no call failed. Each ingest node wrote 26.7 GB a day, and the others 0.1 or less. With 500 drivers it was [9 GB](probe-log.md#a-small-town).
The manual's rule for large fleets is from an earlier soak of 38 minutes, in which each ingest node wrote 580 GB a day at 297,000 probes a second. That was not run again. A small fleet writes more for each probe, probably for its whole checkpoints.

The rest of this file keeps the reasons, limits and finer rules that left the manual in the first cut. They describe 0.9.0.

## Calls and clients

Send the `heading`, `speed`, `accuracy` and `trail` too, or a GPS error soon counts as leaving the route. With no trail, if the route uses a road in both directions, a driver without a heading is assumed to be on the
first pass, and a change is advised only if it would help on either pass. The same goes for any driver where the route
passes over itself, so leave out the segments that are passed.

`Navigate` gives `closed` also for a driver who is to back out of a closure, unless the route is a way out that the snapshot gives. Its `best` obeys a restriction via ways that
the driver is partway through. With `continueStraight`, such a restriction binds across waypoints. At a bollard on a one-way street a waypoint has no way on.
A source's hint may save nothing for a target. Packing a JSON answer halves it, at about 10 ms a megabyte.

- A map file of format 1 marks no motorroads. Build it again to keep pickups off them.
- One of format 1 or 2 marks no bans on hairpins, so a source with no heading may take a banned turn of over 140°.
- In one of format 1 to 3, two roads that share a straight line of over about 130 m may fail to tie.
- Distances are measured on a flat map that is true at the point's latitude, to about 1 cm.

In the Python client:
An error that may be one server's alone, such as `unauthenticated`, is raised only after each URL has had one try.
While answers come from a node with no lease, one call a second tries another URL first. Threads may share a
client, and then share its floor. A forked process may go on using it, with connections and a floor of its own.

In the C++ client:
Once it has heard from a cluster that has a majority, it keeps to that one, even if another takes
over a node's address. After 10 s with no news from it, the client takes whichever cluster answers at the given URLs.

A split can leave most ingest nodes with too few query nodes to hold the map. A client that has called for a missing region in
the last minute then stays on the other side's snapshot, as a newer one would shut it out of that region. Its answers age, and lack
newer closures. It moves on after 10 minutes, when that side fails a call, or when a receipt or the caller raises its floor.

An ingest node that cannot serve a plain request passes it on. It does so with a numbered one only if that has
`Kestrel-Pass-On: 1`, which the commands send. A query node tries only once to pass on a request that has
`Kestrel-Relayed: 1`, which another query node sends. A request with `Kestrel-Cluster: ID` is refused by the nodes of
any other cluster.

A release keeps Kestrel's own assertions and Boost's, because a node that stops does less harm than one that goes on
with damaged memory. Fuzzing looks for requests that reach one, however they are cut into packets.

HAProxy takes a call of four points or more for a matching call, and gives a single trip tries of 150 ms for up to 10 s.

- With 1,000 calls in short tries, further calls start with the long try, so retries cannot multiply an overload.
- Over HTTP, a push that gets a 503 or 504 is sent to another node too, for as long as its caller waits. HAProxy does
  that for only 32 at once, so that its tries cannot keep an outage going. A query node that is cut from the ingest nodes
  sends pushes through another, so gRPC pushes pass it too.
- HAProxy can send a call again only if it fits its buffer of 72 KiB. Keep batches smaller than that, or retry them.
- A push that is refused after an earlier try may have stored it fails with `deadline_exceeded`. HAProxy assumes that of
  every push that it has sent twice, even for a wrong token, and gives the last refusal in the message. If a balancer gets no reply at all, a gRPC caller may see a broken call: `UNAVAILABLE`,
  with HTTP status 502, 503 or 504 or a reset stream in its message. That batch may be stored too.
- In HAProxy, large answers take connections of their own, so a caller that reads slowly holds up no matching call. A small
  query whose answer is over 64 kB is worked out again for that. An OSRM route with steps, annotations or GeoJSON counts as
  a matching call.

## A node's budgets

| What | Limit | Beyond it |
|---|---|---|
| Clients' requests over 64 KiB, from their first byte until the node is done with them | 256 MiB a node | `resource_exhausted`, retry after 1 s |
| Clients' smaller calls that wait, counting 1 KiB more for each | 64 MiB on each thread | The same |
| Nodes' bodies over 64 KiB being received at once | 512 MiB a node | The same |
| Small calls waiting for one peer, on each thread | 32,768, or 32 MiB | They fail at once with `unavailable` |
| Large calls likewise | 4,096, or 256 MiB | The same |

The last quarter of each limit on large messages is reserved for those of up to 1 MiB. Once such a limit is half used,
the node drops clients that transfer less than 1 MiB in 2 s. A call counts even after its caller has hung up.

Decoding the largest JSON body takes up to 250 MB for a moment, on each of the node's threads. A node that passes a
request on holds a second copy. A client's connection can hold about 300 KiB outside these limits, and 1 MiB once it
has had thousands of HTTP/2 calls at a time. Any connection takes 5 kB, about 20 kB with HTTP/2, and 70 kB under TLS,
so leave a node 1.2 GB for the most TLS connections that it accepts.

### Callers with no token

On a node that has a query token, a connection is held to lower limits until one of its calls shows any valid token.

| What | Limit | Beyond it |
|---|---|---|
| Body | 8 KiB. A health check may inflate to no more, whoever sends it | `invalid_argument` |
| Requests and unread answers, on connections that hold over 8 KiB | 16 MiB on each thread | The oldest such connection is closed |
| Of that, for answers over 8 KiB: the live map's files | 12 MiB | Such connections that are over 2 s old are closed. If there are none, `resource_exhausted` |
| HTTP/2 headers, once decompressed | 256 KiB, and 32 times the connection's bytes | The connection is closed |
| Its place among the connections | 1 s, if the node is at its limit | It is closed to let in a caller with a token |

TLS adds 3 to 4 µs of CPU to a call at each end (`kestrel_bench transport`). Guesses of the secret can be tried on the wrapped key in the store, which is why it must be random.
A new ingest URL must prove that it has the secret before other nodes call it with that. Beyond loopback, the check of `Host` leaves out what no other site can use: TLS, a POST with no `Origin`,
and names with no dot or that end in `.local` or `.internal`. Drawing the live map's tiles takes up to 1.4 bytes a segment.

## Files and maps

Files may be joined end to end, and each header holds for the rows after it. A line that is not text, or is over 4 MiB,
is a bad row. So is a last row with no line end that has fewer cells than the header and every row before it. A cut
within a row's last cell cannot be seen. Without a header, a row with more cells than eight and than the first row is bad.
So is one in which a second time and place begin another row, unless the next row shows them to be further columns.

In a speed file, a comment may not be a series of numbers, so that a vendor's file with a week of speeds in each row is refused. A speed over 1,000 is malformed.
A PBF file that is cut exactly between two blocks looks whole. Holidays that follow the moon are estimates, and India's end in 2035.
An open end of hours, as in `22:00+`, lasts until 06:00 at most.

A time of 2^31 - 1 ms or more counts as no path. A cell may have up to 65,535 entries and as many exits, and a region up
to 2^31 stored times. A leaf may have 65,535 groups of up to four turns, which about 500 roads at one junction reach.

## Overrides

- The name of an override that has ended is kept for three or four minutes. With 6,000 names in use or kept, a new one is
  refused with `resource_exhausted`. From 4,000 on, so is the removal of an unknown name.

Ways in and out are judged from the *main network*: streets that all lead to one another and have 20,000 segments, or
else the largest such group on their island. A town of 1,000 segments or more that is cut off keeps its pickups and
waypoints, so trips within it go on, and no others get a time.
No detour joins two main networks.

| In the new map | The override |
|---|---|
| A stretch is cut, or its way is split or reversed | Holds on every part, in the same direction of driving |
| A stretch is joined to the next | A closure or `ignore` takes the whole. A speed counts for its part, with free flow on the rest |
| A one-way road is turned round | Holds if it was named in both directions, as by `--way` |
| A way has grown | Does not spread to the new part |
| A box has new roads | Takes them too |
| A road is gone, wholly or by over a tenth | Holds on what is left, and is reported. It is back if a later map has the road |

## Traffic

| A device | What happens |
|---|---|
| Gives speeds that are over 1.4 times off, as in km/h or knots, or 0 for none | They count as not given, once two or more steps have contradicted them by four GPS errors. They count again when it drives as it says |
| Gives headings that are over 45 degrees off | Likewise. Below 3 m/s a heading counts only once it has been borne out |
| Sends the same place again | Its car stands, unless the fix has a driving speed, or the device has lately leapt on after such repeats. With no speed the place must last 40 s. With no speed or at lights, others must be moving in the place, if it usually has eight drivers |
| Is silent while it stands | If it was coming to a halt, and four more such cars draw up behind it within 300 m, plus two for each that was passed, it has stood until the latest came. This holds for 10 minutes, and not at a tunnel's mouth |

| Input | What happens |
|---|---|
| A repeated fix | Dropped, also by a new owner, until its driver has been silent for 10 minutes. By then it is too old to raise a jam |
| A late or out-of-order fix | Counts as evidence about its own time, and can raise a jam if the cluster got it within 10 minutes. It is dropped if the driver's fixes on either side of it are within 20 s of each other |
| A clock that runs ahead | Its fixes count as older by the most that one has come early, until one is on time. One that runs behind looks like a slow sender |
| A clock that is put back | Its fixes are taken for repeats until it has passed its newest one, which takes 5 minutes at most |
| A clock that is put forward by 8 s or more | Starts a new track, and the time skipped makes no jam. This shows in a fix that arrives when it was due, but has a later time |
| One wild fix | Skipped. After a second wild fix, matching starts again |
| A gap of over 75 s | Starts a new track. If it ends within 10 minutes further along the same road, as after a tunnel, its time counts towards a jam. A gap in the feed of the whole region or of a place that is seldom silent does not, nor one in any place's feed for a car that stood. Such fixes make no place fresh |
| A silent driver | Its track is dropped after 2 to 4 minutes, and its last place after 12 at most, not counting a gap in the whole feed |
| A car over 24 m from its road | Is in no jam, unless its `accuracy` explains that, or it has driven 200 m that far off while no passers keep to the road |
| A slow car that may be on a motorway or on a ramp beside it | Does not count for the motorway if the fixes of the slow cars within 200 m together lie on the ramp and the motorway's passers have not stopped coming. Three cars that stand for 150 s while the rest move up are judged by themselves |
| A fast car on a motorway or trunk road with a ramp within 30 m | Does not count as getting past cars that are held up there, unless its fixes, or those of all passers since then together, rule out the ramp |
| No speed, and over about 20 m of error | Counts for ordinary speeds and towards a standstill, but not towards a moving queue |
| A banned turn | Followed, if the fixes leave no likelier path |

### Bounds on a jam

- Once cars have queued through, the road costs about what they lost. This does not hold at a rank: a line that others
  pass. Off the motorways and trunk roads, a slow single file of 15 or more probe cars with no room between them is a rank too,
  unless it grew out of a jam and nobody passes it. A creep of under 100 m that is passed every 80 s is a kerb lane, and no jam.
- Before that, a jam is at most twice as slow as its cars have been, and no slower than 0.5 km/h. Road beyond the cars of a
  moving queue counts for at most 170 s. Beyond a crawl at 10 km/h, a queue costs at most 200 s, or as long as it has held a car,
  and that again for each further 700 m.
- Cars that only stand are no jam until two have stood for 100 s. That wait is 30 s for a line of six on a road that no
  probe has lately passed, and there is none on motorways.
- Three cars that drove in and have stood in line for 110 s are always a jam, unless others get past cars nearby. On a
  motorway, or in a line of eight, the jam comes back about 100 s after a few vehicles have got by. Any line comes back
  once two later cars have stood behind it for 100 s, with nobody passing.
- A mapped tunnel of 100 m or more is blocked once three cars are overdue at its end and nobody who entered later has got
  through. Past a turn underground, only those count who did not take it. If cars also vanished there while others got through, as into a garage, they must now vanish over twice as
  often, and it takes more of them. Where those that got through were rare too, those of the last 30 minutes count. A blockage shows after about five minutes, or five times a free crossing if that is
  longer, and never if a crossing takes over 10 minutes. It costs what the first has lost so far, up to 10 minutes, or 2.2 crossings if one takes over five.
- A car that has been still for two hours is parked. So is one that has stood since its phone came on, except on a motorway.

A jam ends when two drivers get through, or about 100 s after its last probe car has left. In a mapped tunnel, where
later cars cannot be heard, it lasts for 5 minutes after that, or until one gets through freely. One device can neither make a jam
alone nor clear one, but two that lie together can. One that creeps within 760 m of a queue on the same road extends it.

If its cars fall silent, a jam lasts for 5 minutes, and for at least 2 if their fixes came late. Time in which the cluster or
the place's feed is down does not count. But 9 minutes after its newest fix it goes, unless its place is nearly as
old, and it then dates that place. The jam
comes back if its cars are heard there again within 30 minutes.

### Accuracy of matching

On our simulator's Porto, about 99% of fixes with 4 m of error are placed on the right road and direction, and 88% of
those with 35 m.

These were measured on 0.5.0 only. With a fix every 30 s, 98% and 79% of fixes were placed rightly, and few queues showed
within 30 s. With ten times the drivers, false jams in our simulator were 0.4% where cars stand, and about 2% on other
roads, nearly all next to a real jam.

### Ages

| Term | Meaning |
|---|---|
| Moved along a road | The car was followed there from a fix at most 75 s before, and has not stood for longer than at a red light. Parked phones, repeats, first fixes, an `accuracy` of 200 m or more, places rounded to 0.01°, and many cars under one id do not count |
| Drivers in a minute | Those under way throughout 60 s, so a shorter burst adds none. They are counted every 10 s |
| Different drivers | Counted exactly up to 32, and beyond that to about 18% |
| An answer's places | Those of its points, and those on its route that have an old jam or usually eight drivers. A matrix keeps no paths: it counts such places if they are over 30 s behind, and near enough for a path of that length to pass. One of over 2,500 pairs, with several sources and targets and no distances, goes by its times at 195 km/h instead |

On two weeks of San Francisco's cabs, with a fault every 97 minutes that is judged from its 10th to its 70th minute
(`kestrel_bench feed-loss`):

| Pickups that are degraded | First week of a new cluster | Second week |
|---|---|---|
| The feed as it was | 0.016% | 0.007% |
| 95% of the cabs lost | 98.5% | 98.6% |
| 95% of the cabs 12 minutes late | 98.5% | 98.6% |

Seals keep the week. A day on which a place had no drivers in that half hour, as before the cluster began, counts as the
median of the place's last 60 minutes that had a quarter of the usual. So a young cluster follows the evening down, a
burst becomes usual only by outlasting half of those minutes, and a sudden fall to under a quarter only on the fifth day.
History that comes in a driver's first minute counts only for minutes that had no other drivers, and for 22 minutes at most.

A loss can pass as fresh among ids that change every minute or two, since the few cars that are left then count as many.
Probes that are stored around the time when the clocks are set back can count as older by that step.

## The store

A node with a lost disk rebuilds its data by itself. That needs both other nodes in a store of three, and three others
in a store of five. It keeps damaged or foreign data in `set-aside/` until it has finished. At each start a node hashes
its snapshots' files, and fetches the damaged ones again: the newest before it votes, and the rest before it says
`serving`. An override counts as lost only once every voter has said that it lacks the file, and until then snapshots wait.

A copied folder counts as lost, and is rebuilt like any other. If too many were copied for that, as when all move to new
disks, and were copied while all were stopped, the store starts once every voter is up. Backups from different times
prove each other old. If that leaves too few, the store waits for `members salvage` on the newest, since confirmed data
may be missing. A node syncs a copy before it uses it. Moving a folder within one file system is no copy. A folder of
0.5.0 or earlier is known as a copy only where the file system keeps files' times of birth.

A disk from a cluster of one is a majority by itself, and so is a set of copies from before a cluster grew. Such a node
therefore waits while half or more of `--ingest` are silent nodes that its cluster never had. A disk that is a copy or
has lost writes waits for former members too. So keep `--ingest` up to date. If a lone node is running when the nodes of
`--ingest` claim it for another cluster, it stops serving. Starting it again then drops its data.

If every query node has restarted as well, nothing that runs knows of the loss, and answers lack the newer overrides.
Snapshot ids then rest on the clocks. They go back if the lost ones had followed clocks that were ahead, or if the
clocks have no majority and the slower one is behind by more than the outage lasted.

A peer that has the data notices when it is back, also after the loss was accepted or the restored folder emptied,
provided the restored node has started fewer than 64 times since:

- It enters its overrides, removals and orders about maps again, under their old versions. Some overrides can be passed
  over if over 1,000 others have ended meanwhile, and so is a switch of maps that would reopen a closed road. Its log
  names those.
- It stores again the batches that the restored node forgot. Probes that were only in the lost snapshots stay out.
- `kestrel status` reports it for an hour.

An ingest node has the id on its disk. Any other node takes the cluster that has, or once had, most of the nodes of its
`--ingest`; if there is none, it waits until they all answer. A running node moves only to a cluster that was made anew at
most of its own cluster's ingest addresses.

If a majority needs a slow disk, an acknowledgement takes up to two of its syncs, and replies give a sync's time in `Kestrel-Sync-Wait-Ms`. With syncs of 1 s, snapshots come seldom.
A node stops reading from a connection whose batch has waited too long, so that eager senders cannot fill the link that replication needs.

Each ingest node tries to call two nodes a second, so in a large cluster `status` takes minutes to name one that cannot be called.
After a power cut, the cluster takes a minute longer if no voter has its old data folder.
