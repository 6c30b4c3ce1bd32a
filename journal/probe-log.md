# A plain log for the probes

## The problem

Three ingest nodes of 0.8.0 took 1.7 µs for a probe, at 20 M segments and 1.5 M probes a second. The aim was half. In a profile of real nodes, the disk's threads and RocksDB's
took 44%, the network threads 33% and the replica's loop 18%. Clearing new pages, mostly for the page cache, took 17% of all, and decoding and packing 9%. Much of the rest was wake-ups.

The roofline, for batches of 1,000 probes. These are estimates, from the bytes moved and the calls made.

| Step | Work for a probe | ns |
|---|---|---|
| Receive and answer | 68 bytes copied twice, and three wake-ups a batch | 50 |
| Decode, validate | Seven fields | 20 |
| Hash the driver | SipHash | 20 |
| Find the region, pack | Overlapped cache misses | 30 |
| Replicate | 16 bytes to two peers, in 375 pushes a second | 45 |
| Sync | 190 a second in all, at 0.3 ms of CPU each | 40 |
| Read by owners | 16 bytes copied four times | 15 |
| Index, trim | One row a batch, on each node | 5 |
| **All** | | **225** |

Seals come on top.

## Options

| Option | Outcome |
|---|---|
| RocksDB for everything (`experiments/rocksdb_probes.patch`) | Writes each probe twice, through the page cache, and indexes every write's small rows |
| A log for probes, beside RocksDB for the rest | A write changes both, so it takes two syncs and is no longer atomic. Not built |
| Only a log | Manifests must be copied forward, and RocksDB stays anyway to open old folders. Not built |
| One log for every write, and a checkpoint into RocksDB every 2 s | Chosen. It lies beneath `Disk`, so the protocol is untouched |

Appends bypass the page cache and fill whole blocks, so a torn one cannot harm the last. A checksum holds only at its own place in its own table. Each segment's index is a row, so an opening
reads only the last seconds, and segments can be deleted in any order: a row that stays keeps no later positions on the disk. Probes that 0.8.0 stored are read in place until they expire,
since copying them would need room that the disk may lack.

The seeded store simulation runs the real log on a medium that tears writes, undoes deletions and fails at any step, and compares it with a map. It catches all six bugs that are planted in the log.

## Gains

`kestrel_bench store --windows 1 --batch-bytes 16000 --snapshot-bytes 2000000` runs three replicas and a reader at 1,500 batches a second. It decodes no probes, and its blobs are the same in every row.
Each program ran three times, in turn, on four cores of a busy machine.

| | Cores | Acknowledgement p50, ms | p99, ms | MB/s written |
|---|---|---|---|---|
| RocksDB | 1.06, 0.98, 0.99 | 19, 30, 23 | 103, 98, 90 | 148 |
| The log, blobs served from memory while they spread, and one look for acknowledgements a sync | 0.86, 0.93, 0.84 | 11, 10, 9 | 38, 37, 93 | 77 |
| And syncs up to 16 ms apart | 0.57, 0.46, 0.52 | 24, 24, 25 | 61, 56, 104 | 76 |

I had guessed that the log would be most of the gain. It was the smaller part, as a push or a sync costs about the same whatever it carries. The spacing is 1 ms for each batch in a sync, so a sender
with four batches in flight is no slower. One with 5 to 16 small ones is held near 1,000 a second.

Whole nodes (`bench/ingest`, 2 M segments, 590,000 probes a second, the large seals of 0.8.0) went from 2.65 µs a probe to 2.21 with the log, in one run each. With the small seals on both sides, all steps together took it from 2.03 to 1.70, also in one run each. The spacing does not begin at that rate, and one program ranged from 1.47 to 2.07.
Probes are now also decoded in place, and their regions found in groups without branches; that was not timed by itself. **Whole nodes have not been timed at 20 M segments and the full rate.**

What is left is mostly the kernel's wake-ups, and building and parsing the roster in every push.

## Probes between a checkpoint and a seal

Two fault runs lost jams that had shown, after a takeover. A node that catches up was spared every batch that a snapshot covers, but a new owner needs all since the last
checkpoint. A reader turns from a node that has skipped some, yet a replay starts before the history does, so every node had. A node that catches up now copies from the
checkpoints on, which is up to 30 s more. Both seeds then kept their jams. Such probes are kept for at most two minutes, or else a lost majority would keep them for ever.

If every node has skipped some, a reader takes the one that has skipped least. Peers of a reader's own node first say only what they lack, so equal copies cost no transfer.
Trimming alone was the wrong measure: a node that is cut off has trimmed least, and held the reader back. If all nodes have dropped probes since the checkpoint, the owner goes
on without them, as waiting would stop its region for good. `NewOwner.*` test the choice and the copying.

## A small town

The aims for Porto with 500 drivers were 3 GB written a day and 0.08 cores. **Both are missed.** A default `kestrel up` wrote 27.8 GB and took 0.16 cores, in one run of 90 s before idle nodes were made to wake less often.
The simulator sends ten batches a second, of a dozen probes each. Each ingest node wrote 105 kB a second:

| Part | kB a second | Why |
|---|---|---|
| Ten batches | 41 | Each is synced by itself, in a block of 4 KiB |
| Five other writes | 20 | Manifests, trims and rosters, likewise |
| Blobs | 14 | Three fifths are the whole state, every 30 s |
| The rest, by subtraction | 30 | A new segment and a checkpoint every 2 s, and the files' metadata |

**The floor for ten prompt acknowledgements a second is 7 GB a day:** a block on each of two disks. So the aim needs fewer syncs, whatever else is saved. None of these was built.

| Option | Why not |
|---|---|
| Holding small batches for half a second | It would save 8 GB. But a gateway that sends each probe by itself, over 16 connections, would be held to 32 probes a second |
| Records of 512 bytes | A disk writes 4 KiB anyway, and a torn block could then harm a batch that was acknowledged |
| A checkpoint every 8 s | Up to 6 GB. But probes would stay on disk for up to 12 s longer, and they may stay for only a minute |
| Letting trims and rosters wait for the next batch | Up to 5 GB, and the most promising |
