# Clocks that all started slow made an old jam fresh

Status: fixed. Found by a tester (a model).

**Seen.** After 620 s with no power, all ingest clocks started 615 s or an hour behind, and were put right 30 s later. A jam of 12 minutes before was answered as 8 s old.

**Cause.** Slow clocks that agree pass as right. Owners took the correction for a step, and moved their evidence forward over the outage.

**Fix.** A calendar that is over 5 minutes behind takes no probes, so no place gets an age after the restart. While none has one, so large a rise counts as time
that has passed, apart from what only brings the calendar back to the last fix. Seals carry both facts, so a second owner judges alike.

**Tests.** `SlowBoot.*`.

**Cost.** Clocks that start before the last fix make the evidence older by the time until their correction. A false step forward between a restart and the first probes ages it too.

**A second fix.** Clocks that are under 5 minutes slow take probes, and so do any whose senders share their error or [kept their fixes](vendor-kept-fixes-defeat-slow-boot-fix.md).
A jam from before the outage then looked younger by the correction. Now [every step forward counts in its age](../clocks.md#a-step-forward).
