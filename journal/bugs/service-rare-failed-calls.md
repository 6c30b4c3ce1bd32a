# Calls that failed now and then, with no known cause

Status: not reproduced.

Found by testers (models) in audits of 0.5.0 and earlier, and in one run of the test suite.

| What was seen | Attempt, on three cores | Result |
|---|---|---|
| 13 and 366 matching calls were refused in two of twelve heals of one query node's cut | 12 cuts and heals on separate networks, half of them also from the client, under 1,900 calls a second through the library | No call failed |
| One matching call timed out with no ingest majority | 6 such outages in the same run | No call failed. The slowest of the run's 78,609 matching calls took 10 ms |
| `test_query_nodes_that_are_cut_from_each_other_answer_every_call` timed out on a busy machine | 24 runs, six at a time, each after the test that precedes it | All passed |
| 9,346 of 261 M calls timed out in bursts with no fault | None: it takes the mission load | |
| Recovery from a power cut took 18.8 to 24.7 s under the mission load | None at that load. With 200,000 segments and no load, the first answer came within 4.6 s of the majority in 8 restarts | |

These loads are far lighter than those that showed the failures, so they do not show that any is gone. The first may share the
cause of [a client's herding after a lapse](service-clients-stay-on-cut-off-host.md).
