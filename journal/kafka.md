# Probes from Kafka

## The problem

The manual piped `kcat -C` into `probes push`, which reads the whole topic again at each start. With `kcat -G`, offsets are committed as messages
enter the pipe, and 500 probes of 500 were lost while the cluster was away. Only the program that sees the acknowledgement can commit.

## Choices

- **librdkafka's own committer, fed by us.** Automatic storing of offsets is off, and automatic committing stays on. So a rebalance and a close commit what
  is stored, with no code of ours. Users cannot change those two settings.
- **In order.** Four batches travel at once, and a later one can be acknowledged first. The pusher reports a batch only when all earlier ones are in.
- **A place is one number,** the partition and the offset, which takes the part of a file's line number. So files and Kafka share the batching, retries and reports.
- **A new group starts at the beginning.** Kafka's default, the end, loses what comes before the first commit and in a new partition. Starting
  at the last hour, by the messages' times, would suit a long topic better. It was not built, as no real broker was at hand to test it.
- **One message for each poll.** Reading many at once might save some locking, but librdkafka 2.0, which Debian has, lists known faults of its batch calls
  around rebalances, and later releases mended skipped offsets in them. It was not tried.

Debian has no Kafka broker, and conda-forge has neither Kafka nor Redpanda, so the test runs librdkafka's mock cluster. It kills the consumer, then every
node, then the consumer again, within a million messages. The commits never pass the nodes' own count of acknowledged probes, and the last consumer stores exactly what was not committed.

## Speed

The aim was 500,000 probes a second on one core, or 2 µs each. These are the whole process's CPU over 700,000 messages under zstd, in three runs of each in
turn, on a machine whose other cores were all compiling. Nine runs of one program there ranged from 2.4 to 3.2 µs, so small gains cannot be seen.

| µs a probe | The API's own keys | Nested, with three `--field` and other names |
|---|---|---|
| First version | 3.42, 2.97, 3.04 | 4.03, 3.74, 3.25 |
| With the last object's keys remembered, and a batch on an arena | 2.82, 2.95, 2.66 | 3.25, 3.10, 3.35 |

The two changes were not timed apart. In the first version's profile of flat messages, the kernel took 27%, the C library 19%, zstd 14%,
librdkafka 12%, reading the clock 9%, simdjson 7% and our own code 11%.

### Four small changes

**Flat messages now meet the aim in CPU time, and nested ones miss it.** These are µs of CPU a probe over a million messages, old and new in turn, on a machine with
a load of 25 to 70 on 32 cores. By the clock no run passed 441,000 a second, with the nodes and the mock brokers on three shared cores. No idle machine was timed.

| | Before | After |
|---|---|---|
| `bench/kafka`, flat | 2.52, 2.15, 2.73 | 1.95, 1.62, 1.82 |
| `bench/kafka`, nested | 2.89, 2.53, 2.11 | 2.37, 2.75, 2.26 |
| Nested, one topic read by a new group each time | 1.99, 2.65, 2.77 | 1.95, 1.91, 2.22 |
| The same, with the consumer on four cores | 3.09, 3.26, 3.07 | 2.65, 2.26, 2.39 |

The new program was slower in two of the nine nested pairs. A build with a switch for each change then left out one at a time, on nested messages. The differences
add up to more than the whole gain, so they are mostly noise. The share of the old profile that a change could remove is the better guide.

| | µs a probe | Median, over all four | Share of the old profile |
|---|---|---|---|
| All four | 1.77, 1.65, 2.04 | | |
| Without a first poll that does not wait, which reads the clock less | 2.62, 2.72, 2.33 | +0.85 | The clock: 4.4%, now 1.3% |
| Without taking a whole-number time as it is, not by way of text | 2.20, 2.11, 2.24 | +0.43 | About 3% |
| Without waking one sender for a batch, not all four | 2.30, 2.20, 2.06 | +0.43 | The senders' switches: 4.6%, now about 2.4% |
| Without one heap for all threads (`M_ARENA_MAX`) | 1.82, 2.27, 2.50 | +0.50 | `mprotect`: 3.7% |

One heap lowers the peak a little (299 to 332 MB, from 334 to 351), but gives memory back later: 285 to 321 MB were resident as the backlog ended, against 173 to 288.

**The floor** is librdkafka's own work. Polling every message and pushing one in a thousand took 0.56, 0.79 and 0.89 µs a message. That reader keeps the queue short.
Ours lets it grow, and pays 8% more in page faults, but with a smaller limit librdkafka 2.0 stops fetching for a second whenever the queue is full.

Tried and left out:
- Splitting each `--field` path into steps once, in place of simdjson's `at_pointer`, showed no gain: 2.32, 1.99, 2.42.
- `M_TOP_PAD` in place of one heap. At 4 MB the `mprotect` calls stayed. At 64 MB they went (1.88, 2.35, 1.93), but each thread's heap kept its peak.
