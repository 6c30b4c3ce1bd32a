# At the mission load, recovery from a power cut took over 20 s, and calls timed out in bursts

Status: not reproduced on one machine. Found by a tester (a model) in [the audit of the mission load](../audit.md#the-mission-load-for-050), on many machines.

**Seen.** Answers were degraded for 24.7 and 21.5 s after every node had started again. The promise is 20 s. In calm, one machine was now and then silent for over
300 ms, so [calls timed out](../../docs/measurements.md#on-many-machines).

**Cause.** Two causes of the slow recovery were fixed for 0.5.0, whose last run took 18.8 s. It has not been run on many machines since, and
[on one](../timings.md) recovery has become slower. The cause of the silences is not known.

**Tests.** `end_to_end.power_cut_test` kills eight real nodes under probes and calls, and holds them to the 20 s. It passes, as its map is small: 12 runs took 5.2
to 6.2 s, four at a time beside ten busy loops on five cores. So it shows a needless wait, and not work that grows with the map.

No test shows the silences. What one costs the C++ client is tested as [a stall](load-stall-at-full-load-fails-calls.md).
