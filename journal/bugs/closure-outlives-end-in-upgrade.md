# In an upgrade, a restart under fast clocks prolonged a closure

Status: fixed. Found by a tester (a model) with real processes, in a fix that was not yet released.

**Seen.** A closure of 40 s was set in an upgrade. All clocks went two hours ahead, the ingest nodes restarted together, and the clocks were put right. The closure's end then kept moving on.

**Cause.** An outage raises an override's lead to that of the clocks before it, and what the calendar takes back of that lead is taken off the downtime. But in an upgrade [all time counts as downtime](upgrade-clock-faults-end-closures.md), so the end receded as fast as time passed.

**Fix.** In an upgrade, an override keeps the lead that it was set with.

**Cost.** In an upgrade, one that was set under slow clocks can lose that much in an outage whose length the clocks overstate, even if they had been put right before it. It never ends before the date that it was set with.

**What stays.** This is by reading. If the same fault comes after the upgrade, an override ends later by as much as it had lived in the upgrade, or by the step if that is less. Keeping the two kinds of downtime apart needs another stored field.

**Test.** `CalendarSteps.AroundARestartInAnUpgradeProlongNoClosure`.
