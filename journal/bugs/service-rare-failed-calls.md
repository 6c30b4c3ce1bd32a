# Calls that failed now and then, with no known cause

Status: not reproduced.

Found by testers (models) in audits of 0.5.0 and earlier, and in one run of the test suite.

| What was seen | Attempt, on three cores unless it says otherwise | Result |
|---|---|---|
| 13 and 366 matching calls were refused in two of twelve heals of one query node's cut | 12 cuts and heals on separate networks, half of them also from the client, under 1,900 calls a second through the library | No call failed |
| One matching call timed out with no ingest majority | 6 such outages in the same run | No call failed. The slowest of the run's 78,609 matching calls took 10 ms |
| `test_query_nodes_that_are_cut_from_each_other_answer_every_call` timed out on a busy machine | 24 runs, six at a time, each after the test that precedes it | All passed |
| 9,346 of 261 M calls timed out in bursts with no fault | `bench/power_cut` on 32 cores at 20 M segments, with all the probes and half the calls: three minutes each on 0.5.0 and 98501a2 | None of 26 M calls failed. The bursts came in 12 of 180 windows on many machines, so this neither shows nor rules out a fault of ours |
| Recovery from a power cut took 18.8 to 24.7 s under the mission load | The same runs | 13.6 to 16.5 s on 98501a2, but 10.7 to 12.9 s on 0.5.0. So the miss did not show, and **on the machines where it did, it is likely to be worse now** |

These loads are lighter than those that showed the failures, so they do not show that any is gone. The first may share the
cause of [a client's herding after a lapse](service-clients-stay-on-cut-off-host.md).
