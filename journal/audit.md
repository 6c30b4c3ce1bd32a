# An audit from outside

The promises had been checked only by tests that grew up with the code, and faults had met the mission load only one at
a time. So a second recorder and checker were written from the user docs alone ([how to run them](../docs/audit.md)),
and run at 20 M segments on separate machines.

## Telling that a batch counts

A receipt cannot show that a batch was kept, since a coverage takes in everything before it, lost or not. So each marked
batch carries a jam that nothing else reports. Under the simulator's traffic, passing cars rightly clear some of them:

| Made-up drivers at a site | Sites that showed after 6 s | After 26 s |
|---|---|---|
| 8, for 32 s at 1 m/s | 72% | 66% |
| 4, likewise | 78% | 53% |
| 8, for 12 s at 0.5 m/s | 32% | 23% |
| **8, for 16 s at 1 m/s** | 91% | 70% |
| 24, likewise | 91% | 72% |

Those are about 50 sites a row on a map of 200 k segments. With ten sites to an area, a batch that counts showed at three
or more in over 1,400 areas of the first run, and in three areas at none, so the line at two is clear.

## What it found

No run gave a wrong time, a snapshot below a floor, or too low an age. All findings but two were about keeping up.

| At | Finding | Cause | Mended in |
|---|---|---|---|
| b35af9d | An ingest node that had been down for 12 s refused pushes for the 26 s that it took to catch up, though the others were serving | It did not pass them on, as every other role does | d95ee5f |
| b35af9d | A map switch with faults in it never ended, and took the served map down with it: ages reached 184 s, pushes were refused, and only `map rollback` ended it | Each new region's owner read all probes of its old neighbours, six times the stream. That filled the ingest nodes' links, owners fell behind, ingest nodes adopted their regions, and each change of owner read more | 3eba204, 8f47387, a4b5977 |
| b35af9d | In that state, 2 of 703 marked batches counted in one of their two regions, although their receipts were covered | Under a backlog, the log of a writer that had been away ran minutes ahead of the others, and the matcher aged the jam away. This was found by reading, and not reproduced | 965479f |
| b35af9d | A node that had no snapshot yet said that a batch was not covered, 90 s after it had been | It answered where it should have been `unavailable` | 965479f |
| b35af9d | After all machines lost power, nothing was answered for about 28 s, against the promised 20 | Each ingest node first read 2 GB of probes from a cold disk | 07061bd |
| b35af9d | After 40 s without a majority, the oldest region kept ageing for another 35 s | Owners gave up their regions while the store was down, and then all replayed at once | 9a40246: 12 s in one run, and 23 s in the next |
| 044657f | One call of 117 M was refused in a rolling restart | A query node was ready before it held any region, so several were out at once | 309f0ad |
| 309f0ad | Two calls whose floor was a snapshot only just committed failed, in a quiet switch and a rolling restart | They did not wait for replicas to stage it | 98b2c76 |
| 309f0ad | After all machines lost power, calls failed for 53 s and were degraded for 62 s | Not found. The first answers came within 10 s, and then nodes were overloaded and probes backed up. Cold disks and the whole load at once are the suspects | Open |
| 309f0ad | With an ingest node killed during a switch, 16 pushes to the other two timed out | Not found. Owners of both maps were replaying from those two | Open |
| 98b2c76 | In a rolling upgrade from 309f0ad, two matching calls timed out, and a removed override stayed for 13 s | Not found for the calls. The road's region was 22 s old, as its owner had just restarted | Open |

A rehearsal of the same switch on one machine, at 2 M segments, had found nothing: loopback has no link to fill. With
8f47387 alone a quiet switch took about 170 s, with a4b5977 87 s, and with 3eba204 29 s.

## Where the audit itself was wrong

| Mistake | Now |
|---|---|
| On a small map, planted jams landed on each other, and refused batches seemed to have been stored | Sites of different jams keep 450 m apart |
| A connection that a restart had closed failed its next call, long after | Closed and long idle connections are dropped before use, and nothing is retried |
| An override was expected on a map that lacks its road | That is accepted only if the cluster lists the road as missing |
| The load's first seconds were judged, before any fault could be recorded | Only the record's time is. Going from no calls to the whole load at once had 4,400 trips and routes refused in 4 s |

Counting recovery from the last batch that senders had held back, and not from the end of the fault, was tried and
withdrawn. It was looser, and it excused none of the findings.
