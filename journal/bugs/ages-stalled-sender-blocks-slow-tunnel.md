# A stalled sender makes a newly slow tunnel look blocked

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** A tunnel slowed to 2 m/s. Two minutes later its sender stalled for 200 s, while others were heard. Answers rose to 412 s, where 275 s was right. An earlier build gave 128 s until the stall ended, and so erred as much the other way.

**Cause.** Since cc604e26, a run of cars that have only just fallen silent blocks a tunnel if it spreads over 95 s. The cars in a newly slow tunnel do so before any slow crossing is measured.
That jam is real. But its price, the time since the first car went in, grew on while cars came out unheard.

**Fix.** A stall also silences the cars that are still on their way to the tunnel. If [two](tick-one-phone-freezes-blockage.md) that are 15 to 90 s from the mouth fall silent within 15 s of the last that went in,
the price stops growing once they are missed, 75 s later. A summary keeps that mark.

**Tests.** `Tunnels.ASenderThatStallsBlocksNoneThatHasJustSlowed`: the worst delay was 2.1 times the true one, and is under 1.3. `ButABlockageGoesOnGrowingIfDriversKeepAway` has the other side.

**Ruled out.** A longer spread would show real blockages later. To stop the price whenever no more cars go in would understate each blockage whose queue reaches the mouth.

**Cost.** A real blockage's price stands still during a stall, or if two phones on the approach happen to go off as the last car goes in.

**Limits.** The price can be 75 s too high. With under two probes on the approach, the fixes there are those of a blockage that drivers keep away from, and it is priced as one.
