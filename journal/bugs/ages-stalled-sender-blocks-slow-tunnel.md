# A stalled sender makes a newly slow tunnel look blocked

Status: open. Found by a tester (a model), in a fix that was never released.

**Seen.** A tunnel slowed to 2 m/s. Two minutes later its sender stalled for 200 s, while others were heard. Answers rose to 412 s, where 275 s was right. An earlier build gave 128 s until the stall ended, and so erred as much the other way.

**Cause, read but not traced.** Since cc604e26, a run of cars that have only just fallen silent blocks a tunnel if it spreads over 95 s. The cars in a newly slow tunnel do so before any slow crossing is measured.

**Attempts.** None yet. A longer spread would show real blockages later.

**Expected failure.** `Tunnels.ASenderThatStallsBlocksNoneThatHasJustSlowed`.
