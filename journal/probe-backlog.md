# The probe backlog

## The problem

Five million probes from one stadium must reach answers within 15 s without delaying other regions. At ten times that,
senders must be told to wait before any acknowledged batch misses 120 s.

All figures are from 20.2 M generated segments under the mission's 1.5 M probes a second, with 3 ingest and 2 traffic nodes of
4 threads on one shared 32-core EPYC. Other work kept its load average between 25 and 100, so they are noisy.

    kestrel up --map gen20m.map --data DIR --traffic 2 --query 1 -- --threads 4
    kestrel simulate --map gen20m.map --url URL --seconds 150 --at '25 burst' --at '55 burst probes=50000000'

| Case | Acknowledgement to snapshot | Other regions |
|---|---|---|
| No burst | p99 5.5 to 6.4 s | |
| 5 M probes in 2 s, into the largest region | At most 8.9 s. An earlier version took 12.5 s, and over 25 s at load average 97 | Under 1 s behind at publishing |
| 50 M offered; the tool sent 25 M in 4 s and gave up on the rest | At most 37.6 s. 7,275 of the ordinary batches were refused | At most 1.2 s behind |

## What went wrong on the way

| Seen | Cause | Change |
|---|---|---|
| The largest region fell behind while the two nodes used 2.2 of their 8 threads | Reading, matching and sealing took turns | Matching stops only for the estimate. Customizing and storing run beside it, and reads run ahead |
| After a takeover, small regions made no progress for over 30 s | A read spans under a second of the whole log, and on a busy node a region's turn came less often than that | A turn takes up to 12 reads. Regions that are behind have calls of their own. A busy log is replayed for 10 s, not 30 |
| Found by reading, not measured: a quiet log runs ahead of a busy one | Reads are limited by size for each log, and the matcher drops a fix that a later one has overtaken | What runs ahead is handed back and read again |

## When to refuse

| Rule | Result |
|---|---|
| When a region's oldest waiting batch is too old | Kept, in the store. Alone it is too late: a burst is acknowledged in seconds, before any of it is old |
| Backlog over the speed of single matching jobs | Refused 19% of batches when the mission load started. Jobs run side by side, so each looked several times slower than the node |
| Backlog over what the whole node matched in seconds when it never caught up | Chosen, with a limit of 30 s. That leaves room for a takeover by a node half as fast |

An owner's regions take turns, so a region is charged for at most as much of another's backlog as it has itself. A batch is
refused whole if any of its regions is over the limit. Rejecting only those probes would spare the other regions, but senders
treat a rejected probe as bad, and would drop it.

## The owner of the busiest region is killed

Snapshots keep their pace. The survivor then has the whole load on 4 threads, and must also build, restore and replay 17
regions, so the result follows the CPU that it gets:

| Version | Load average | Every region current again | Longest wait of a batch |
|---|---|---|---|
| New owners start at the next round | 25 to 47 | 23 s | 21 s |
| They start at once | 32 to 45 | 12 s | 15.7 s |
| The same | 80 | Not within 32 s; some batches were refused | 37.6 s |

## Where a takeover's time goes

`kestrel up --traffic 2 --query 1 -- --threads 3` on 2 M segments, with `simulate --drivers 4000000`, on a 32-core shared
VM with a load average of 13 to 19. One traffic node was killed, and each node's CPU was read every second.

| Seconds | Spent on |
|---|---|
| Up to 5 | The batch's wait for a seal before the kill |
| 2 | Finding that the owner is gone |
| 5 to 6 | The replay, with the survivor on up to 6 cores. Reading the log took one ingest node about 3 s of CPU |
| Up to 5 | Waiting for the next round |

So the longest wait of a batch depends on where in the period the kill falls, and the part that can shrink is the replay.

- **Giving a region back** used to cost a second replay with no seals. The former owner is now asked too until the new one
  is current. When the killed node returned, no batch waited over 5.5 s, which is as long as they always do.
- **Tried: starting a round as soon as the new owners have sealed.** With kills at four points of the period, the longest
  waits were 15.4, 12.9, 15.4 and 10.3 s without it, and 10.5, 13.8, 16.5 and 12.2 s with it. It was left out.

## Ingest

Decoding a batch made a string for each driver, and `malloc` and `free` were the largest cost in the profile. Each thread now
reuses one message. The three nodes' network threads took 0.76 and 1.19 cores in two runs before, and 0.38 and 0.71 in two runs after.
