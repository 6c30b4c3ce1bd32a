# The majority store

## The problem

Acknowledge 1,500 batches and 25 to 45 MB a second within 50 ms, with any minority of nodes down and no pause when one
dies, and lose nothing when a node comes back with an empty or old disk. Batches are a set, so they need no order.

## What to build it on

These figures are a prototype's.

| Option | Found |
|---|---|
| RocksDB, and a protocol with no leader | Synced writes at 190 MB/s; 0.3 core at 40 MB/s |
| libraft | 60 MB/s, and a pause of 2 s when the leader is lost |
| NATS, as Debian has it | Cannot sync before it acknowledges; paused 5 to 8 s |
| etcd | Dropped an acknowledged write after a member came back with an old disk |
| Kafka | Debian has no package |

## Where it departs from the first design

These were decided by argument, and the other way was not built.

| First design | Now | Why |
|---|---|---|
| A new stream at each start, and closed streams retired | One log for each writer, with positions of epoch and index | Retiring needs agreement on where a stream ends. A reader that has retired one also cannot be compared with a reader that has not. Now a coverage is one position a writer, for ever |
| The writer opens a new stream when a peer that it needs lags | The peer skips to what the newest snapshot covers | That leaves 5 to 10 s of probes to copy, however long it was away |
| Each reader asks a majority for their ends | Replicas do so in their heartbeats, and a reader asks one | The work does not grow with the readers, and a read never waits for a peer. It adds about 45 ms to an answer's age |
| Probes trimmed by region | Whole batches trimmed, by the region that is furthest behind | One key a batch, not 40, and nothing is ever rewritten. A stuck region holds the disk for all, so batches for it are refused after 60 s |
| A manifest is committed in one round | Three rounds | After one, the only node that knows of the commit may serve it and then lose its disk, and the answer could never be checked. Snapshots are 5 s apart, so the rounds cost nothing that shows |
| Blobs in RocksDB | A file each, which peers fetch | Megabytes in the write-ahead log would sit in front of acknowledgements. And nothing queues for a frozen peer |
| A set of records for overrides | None | It was written and then removed: overrides travel as one more region |

## Whole batches across a restart

The price of epochs is that copies can differ in the entries that an earlier start never acknowledged. In 0.1.0 one
region's reader could take such a batch while another's passed over it. Random faults never made one among 220,000
batches with an unknown outcome, but a scripted case did.

| Cure, weighed by argument | Verdict |
|---|---|
| Do not read what a node got after it heard of the next epoch | Holds back acknowledged batches for as long as the writer is dead |
| The same, and another node closes a dead writer's epoch | Right, but it is a leader election for each log |
| Each node appends again the entries that it discards | Misses those that it skips while catching up |
| **The writer announces a cutoff, and then catches up again** | Built. It adds one round to a start, and nothing to a batch |

The cutoff is a two-phase commit whose blocking is harmless: if the writer dies halfway, only entries that nobody was
promised wait for it. Three things that were not obvious:

- The cutoff must itself be settled. If it were only the writer's end, a second restart could lift it over entries that
  an epoch in between had left out, as in figure 8 of the Raft paper.
- Two restarts could leave copies that differ in the middle. A copy now checks that it holds the entry that a new one
  names, and goes back if not.
- Entries beyond a dead writer's cutoff must not count as backlog, or their regions would refuse pushes for ever.

Runs that interrupt one writer's starts catch a cutoff that is ignored on 22 seeds of 420, and one that is not spread on
28. They never made copies differ in the middle, so a scripted case does.

## Lost disks

- One vector in every header does three jobs. The epochs in it fence a writer's earlier starts and void the votes of a
  node that has restarted, and its write counts show up an old disk.
- Every start catches up before it counts, even with a sound disk, so the rare path is the usual one. It took 0.9 s after
  20 s away at the mission load.
- RocksDB's point-in-time recovery takes damage in the middle of its log for a torn tail, and silently drops the rest. Its
  strict modes may refuse a truly torn tail, which after a power cut could condemn every disk at once. So it runs in the
  lenient mode, and 16 unsynced bytes beside it say how far it had got.
- At first a node gave out its newest manifest as soon as the disk was open, so that a lone survivor could feed query
  nodes after a restart. With another cluster's disk that would give one id two meanings. It now waits for a majority.

## Measured

`kestrel_bench store`: 1,500 batches of 20 kB a second over 40 regions, one reader of all of them, and 20 MB of blobs
every 5 s. All nodes and the reader are in one process and on one disk. The machine, a 32-core shared AMD EPYC VM with
AVX-512, had a load average of 30 to 90 from other work throughout, so tails and CPU time are noisy.

| Case | Acknowledgement p50, ms | p99 of each 10 s, ms | Failed | Cores in all |
|---|---|---|---|---|
| Three nodes | 6 | 17 to 20 | 0 | 1.2 to 1.35 |
| One stopped; while it catches up | 7; 7 | 16; 22 | 0 | 0.9; 1.3 |
| Five nodes | 6 | 15 to 21 | 0 | 2.0 to 2.3 |
| Four times the load | 7 | 19 to 23 | 0 | 2.8 |
| Ten minutes, with 2 MB of blobs | 6 to 8 | under 50 in all but one, which was 52 | 0 | 1.18 |
| Three nodes sharing a memory disk of 3.5 GB, 90 s | 6 | 20 to 31 | 0 | 1.3 |

In the ten minutes a node's folder never passed 1.9 GB, and the process stayed at 745 MB from the third minute on. Each
node writes about twice what it is given: once to the write-ahead log, and once to a blob file.

The first version synced as often as the disk allowed. Its profile was mostly wake-ups and disk requests, not bytes:

| Least time between syncs | Cores, two runs | p50, ms | p99, ms |
|---|---|---|---|
| None | 1.72, 1.75 | 3.7 | 26, 21 |
| **4 ms** | 1.18, 1.26 | 7 | 20, 22 |
| 8 ms | 1.12, 1.21 | 11 | 21, 44 |

What is left is flat: half is the kernel, and a fifth RocksDB. Log files of our own would write each byte once, but they
would need their own recovery, for a gain of perhaps a tenth of a core a node. They were not built.
