# Publishing snapshots

The turns and pings below have since given way to [one leader](one-leader.md).

## The problem

An acknowledged batch must be in a snapshot within 120 s while a majority of ingest nodes is up, and nothing else may be
assumed: not a traffic node, and not etcd. Meanwhile no age may look younger than it is.

## Who publishes, and who owns a region

| Option | Verdict |
|---|---|
| An etcd lease, and turns by progress as a fallback (the starting design) | Two mechanisms, of which the fallback would run only in an emergency. Not built |
| Turns by progress alone: the last publisher goes on, and the others step in one by one | Chosen. The store already makes duels harmless, so a lease would add nothing |
| Owners follow the controller's view | An adopting ingest node would need a second way to start. Not built |
| A node owns what a publisher asks it to seal, until the asking stops | Chosen. Adoption is then just asking a second node |

The first version went by timeouts alone. In the seeded simulation, with the publisher, both traffic nodes and the
controller dead at once, a batch waited **36 s**: the next publisher waited its turn, and only then began to wait for the
dead owners. Every ingest node now pings its peers and the traffic nodes all the time. The same test stays under **15 s** on
12 seeds, and that is now its limit.

`KESTREL_SEEDS=1-450 build/release/ingest_test --gtest_filter='Chaos.The*'` passed. Each seed is three minutes of random
kills, power cuts, pauses, one-way cuts, disk stalls, clock steps and changes of owner, on 3 or 5 ingest nodes. Every
snapshot that any node hears of is checked for one meaning, rising coverage, and ages that are honest by true time.

Three planted bugs each failed the quick tests: ages counted from a reply's arrival, a backlog taken as complete, and fix
times read against the calendar again at each snapshot.

## Ages

- Ages cannot be stored in a manifest, since an instant means nothing after a restart. They travel beside it, in replies.
- A fix's own time needs a calendar. With one node's clock, a step would reject good probes or make a silent feed look
  fresh. The median of the ingest nodes' clocks survives a minority, and a fix time is turned into an instant only once.
- Wrong guess: that a region is "complete" only when a read reaches the end of the logs. On a loaded machine the largest
  region stayed 5 to 10 s behind, and its age passed **64 s** and kept rising. Each read now notes where the logs ended and
  when, and the region is complete as of the last such horizon that it has passed.

## Overrides

The plan was a separate grow-only record set in the store. A speed file loaded every minute would fill it in months, large
files would need blobs with a life of their own, and nothing would stop a paused publisher from going back on a change. They
now travel as batches for one extra region. That gave durability, trimming and order with no new store code.

## Storing speeds

One snapshot of 20.2 M segments under the mission's probes, on one thread of a shared 32-core EPYC:

| Byte for each segment | zstd 1 | zstd 9 |
|---|---|---|
| The speed | 12.6 MB, 0.10 s | 10.9 MB, 1.4 s |
| Free flow less the speed | **10.6 MB, 0.12 s** | 9.8 MB, 1.4 s |
| The change since the last snapshot | 4.9 MB, 0.11 s | 4.4 MB, 0.8 s |

The starting design wanted old seals compressed against each other, since 15 minutes of 60 M segments are 11 GB raw. In the
store that would make a blob depend on others, for a node that skips snapshots and for trimming. The second row needs 1.9 GB
at 20 M, so the store uses it. At 60 M it needs 5.7 GB, which is more than the default budget. The archive is written in
order and kept for days, so it uses the third.
