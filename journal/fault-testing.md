# Fault testing on real processes

The seeded simulations run the protocols, but not RocksDB, sockets, signals, shutdown or the roles wired together. All
four bugs below lay in those gaps. The recorder and the checker were written from the promises, not from the system's
code.

## Choices

- **Evidence that a batch arrived.** `CheckReceipt` is the system's own word. Reading the store back proves nothing if
  it is done before the fault, and covered probes are trimmed after 45 s. So each batch plants jams, and answers must
  show them. With one batch a second, several are acknowledged and in no snapshot at any power cut. The calendar bug was
  found only this way: every receipt said "covered".
- **Partitions.** Network namespaces need privileges that CI may lack. A node has one advertised URL, so there can be
  only one proxy for each node, and the proxy finds the caller through `/proc`. It holds bytes back instead of dropping
  them, so old messages arrive after the cut is mended. Its one-way cut lets requests through and holds replies, which
  a firewall cannot do to TCP. The runs on separate machines drop packets, so both kinds are covered.
- **The 300 ms** are checked only on separate machines, and there under every fault that costs at most one query node.
  That is stricter than the promise as first written, and it found the frozen-source bug.

## Bugs in the system

| Found by | What happened | Fix |
|---|---|---|
| One machine, seed 4 | A query node that got SIGTERM while fetching a snapshot aborted with a broken promise | `Feed` checks for cancellation before it takes the result (ea17d80) |
| Separate machines | All clocks were set back by 200 s and then right. The step forward counted as time that had passed, and erased the jams of five batches that had just been acknowledged | The owner tells the traffic model of each step (1d404b1) |
| Separate machines | An ingest node froze 0.8 s before a snapshot. Query nodes that asked it for a blob waited 6 s while others gave the snapshot out, and matching calls with that floor failed for 3 s | Ask another ingest node after 0.4 s (57562b2) |
| Separate machines | On a full disk an ingest node aborted. Debian's RocksDB keeps its assertions, and its own log of messages wrote again to a file that had failed. Three earlier full disks had not shown it; filling a tmpfs in a loop did, 3 times in 3 | No such log, and no writing after a failure until the table is reopened (7bebbb9) |

Each fix has a test that fails without it. In the last case the schedule went on, rolled back a second node and wiped
the dead one. With two of three disks lost the store refused pushes, as it should.

## Bugs in the tests

| False alarm | Cause | Change |
|---|---|---|
| A replaced node "fell silent" | It was stopped for good | Its failed calls are left out from then on. At first its answers were too, which was [too loose](assumptions.md#two-relaxed-tests) |
| Half a batch | One street in 50 is slow already, from a jam planted nearby | A region counts with two of three streets, up from one. Half a batch needs all three |
| A lost batch | After a long outage its regions showed it under successive snapshots, and the first jam had ended | Each region must show it, in any answer |
| Healthy nodes fell silent during a cut | The proxies searched `/proc` for every new connection, at first on their own loop | One search, on another thread, serves all that wait |
| Three paused nodes died | SIGHUP, as the shell that started the run ended | Nodes get sessions of their own |
| The JSON fuzzer's round trip | `-0` is read back as `0` | At first allowed. It was [the writer's fault](assumptions.md#two-relaxed-tests) |

## Planted bugs

| Patch | Caught by |
|---|---|
| `no-sync`: batches skip the write-ahead log, since a kill spares the page cache | `durable` |
| `no-floor` | `monotonic` |
| `half-swapped`: the new id with the old costs | `exact`, on 74 answers |
| `wiped-node-counts` | `durable`, on 4 batches, and `honest` |
| `frozen-age` | `honest` |

`wiped-node-counts` was missed twice. The store has two guards, and the first patch removed only one. The first scenario
also left the traffic nodes alive, with the batches in their memory. A first `half-swapped`, which mixed old and new
regions, was caught too, but mostly by the overlay's own assertions.

## Runs

On one machine (32 shared cores, 190,000 segments, degraded after 20 s):

| Commit | Build | Run | Result |
|---|---|---|---|
| 4b71b5e | Release | Every disk fault, replace, grow; and seed 2 with 5 ingest nodes | Only false alarms |
| cd7645b | ASan and UBSan | Seed 3, 380 s | Clean |
| a3c5c27 | Release | Seed 4, 550 s | The abort at SIGTERM |
| caa8d83 | TSan | Grow, cut, kill all, overload, wipe, pause, restart | Clean |
| ea17d80 | Release | Seeds 6 (5 nodes) and 7, 10 minutes each | No broken promise. One cut did not fire, as all else was dead |
| 982c7e6, 45afed7 | ASan and UBSan | Seeds 9 and 11 (5 nodes), 8 minutes each | Clean |
| 7bebbb9 | Release | Seed 8, 14 minutes, 50 faults | Clean. Two earlier tries gave only false alarms |
| 7bebbb9 | ASan and UBSan | Seed 12, 8 minutes | Clean |
| 7bebbb9 | TSan | Seed 10, 8 minutes | No broken promise. Five reports at start-up, all inside the first-use set-up of libprotobuf, which is not built with TSan. With a descriptor fetched before any thread starts, the same run gave none |

The short run of CI takes 129 s and 79 s of CPU, as an ordinary user on two cores. The 15 parsers were fuzzed for a minute
each and JSON for two more, 0.1 to 5 million inputs each, with nothing found. The map's checksums keep the fuzzer out of
its sections, so that target covers little but the header.

On ten virtual machines (nine of 2 cores and a client; 1.9 million segments in 33 regions; 7,500 calls and 12,500
probes a second; default options):

| Commit | Run | Result |
|---|---|---|
| caa8d83 | 13 faults in 5 minutes. Then one query node cut off from all nodes, and one paused, for 11 minutes | The calendar bug. The cut-off node's last sound answer was 598.2 s old and its first degraded one 600.3 s. The paused one woke up degraded |
| 982c7e6 | Random faults, stopped after 17 minutes | The frozen-source bug |
| 57562b2 | The same schedule, stopped after 10 minutes | The full-disk bug |
| 7bebbb9 | The same schedule in full: 72 faults over 30 minutes | No broken promise. [Figures](#a-run-on-nine-machines) |

In that last run one kill of two ingest nodes and one slow disk lasted about 40 s, not the planned 8 and 4, as the step
that ends them was lost; the fault log has the real times. Its two overloads were mild: none and 0.1% of their calls
failed. The first run's was real, with 97% failing, and calls succeeded again within 4 s; but the client's own link was
probably the limit there. Members were changed, and foreign disks tried, only on one machine.

## A run on nine machines

Commit 7bebbb9 passed every check, `seamless` included, over 31 minutes on nine virtual machines of 2 cores: 3 ingest, 2
traffic and 4 query nodes with default options. The map had 1.9 million segments in 33 regions, and the load was that of
the command above: about 7,700 calls and 12,500 probes a second.

| What | Count |
|---|---|
| Faults, up to two of them drawn at once | 72: power loss on one machine (7) and on all (5), cuts (9) and one-way cuts (6), pauses (8), kills (7), wiped (6), damaged (3), old (2), full (3) and slow (4) disks, clock steps (7), packet loss (3), bursts of load (2) |
| Answers recomputed | 10,937, none different |
| Planted batches acknowledged | 1,809. All showed in answers: the median after 4 s, the last after 45 s with an outage between |
| Matching calls with at most one query node lost | 280,895. None failed, and the slowest took 57 ms |

In an earlier run a query node was cut off for 11 minutes. Its last answer that was not degraded was 598 s old.
