# On crowded cores an override took up to 16 s to show during a map switch

Status: open. Found by a tester (a model) while trying to break the fix for a new owner's priority. The promise is 10 s.

**Seen.** A cluster with 1 M segments, 80,000 drivers and one traffic thread had two cores, beside 12 busy loops. An override took at most 8.6 s before a switch, and
15.1 s in it. With 0.7.0 it took 9.3 and 16.1 s. Beside 4 loops and with half the drivers, it took at most 8.4 s. No call failed.

**Cause.** An override reaches answers in its region's next seal, which the owner makes on the thread that matches probes. In a switch that thread also matches them
on the second map. This is from the leader's log and the threads' use of CPU, and was not traced further.

**Not fixed.** No fix was tried. Another node would have to write the override into the region's last seal.

**Test.** `StarvedOwner.HoldsUpNoOverride` is expected to fail. It makes each job wait 4 s, also on the ingest nodes, which would otherwise step in.
