# Clocks that all started slow made an old jam fresh

Status: fixed for clocks that are over 5 minutes slow, unless they take [kept fixes](vendor-kept-fixes-defeat-slow-boot-fix.md). Found by a tester (a model).

**Seen.** After 620 s with no power, all ingest clocks started 615 s or an hour behind, and were put right 30 s later. A jam of 12 minutes before was answered as 8 s old.

**Cause.** Slow clocks that agree pass as right. Owners took the correction for a step, and moved their evidence forward over the outage.

**Fix.** A calendar that is over 5 minutes behind takes no probes, so no place gets an age after the restart. While none has one, so large a rise counts as time
that has passed, apart from what only brings the calendar back to the last fix. Seals carry both facts, so a second owner judges alike.

**Tests.** `SlowBoot.*`.

**Cost.** Clocks that start before the last fix make the evidence older by the time until their correction. A false step forward between a restart and the first probes ages it too.

**What is left.** Clocks that are under 5 minutes slow take probes, and so do any whose senders share their error. Their correction is still a step,
so a jam from before the outage looks younger by it. `SlowBoot.AgesAJamThoughTheClocksWereNearEnoughToTakeProbes` has the expected failure.

**Ruled out.** To count every rise as time [erases jams that were just acknowledged](../fault-testing.md). Only the evidence from before the outage must age,
and checkpoints do not tell it from the rest. That was not built. A request's `undated` is no sign either, as it ends with the first complete seal.
