# The cluster's time gains a minute a day

Status: fixed. Found by a tester (a model), in a review of the code.

**Seen.** Three nodes whose boot clocks differed by fractions of a millisecond gained 37 ms in 60 s.

**Cause.** Both boot clocks in a reading were rounded down, so a reading could be nearly 1 ms too high. Peers took up the greatest, and raised it again.

**Fix.** Offsets are kept in microseconds, and [a reading is a pair of bounds](../no-minority-moves-the-time.md#boot-clocks) that allow for the rounding. The same nodes then gained -1 ms. It costs nothing. `BootClocks.ThatDifferByFractionsOfAMillisecondGainNothing` shows it.
