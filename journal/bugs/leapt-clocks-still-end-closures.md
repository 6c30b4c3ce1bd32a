# A minority of leapt clocks still ends every closure

Status: fixed for a minority, and open if most boot clocks leap alike. Found by a tester (a model), in a fix that was not yet released.

**Seen.** Two boot clocks of five leapt two hours while the other ingest nodes restarted. A closure of an hour was gone for good. So it was if one node of three leapt in both its clocks. 0.11.0 kept the closure in most of these stories.

**Cause.** The [first fix](lone-leapt-clock-ends-closures.md) gave a run up only if no peer knew it, and by the machine's own calendar. Two leapt nodes bore each other out.

**Fix.** After a gap in its ticks, a node keeps its run only if a majority agrees with it or a sure peer corrects it. The rule that took the earliest of the unsure times is gone.

**Test.** `BootClocks.OfAMinorityMayLeapTogetherWhileTheOthersRestart` failed without the fix. The stories in which a calendar leaps too were seen to pass only in the tester's case.

**Cost.** A node that was only paused while all its peers restarted now counts that time as an outage, by the calendar.

**What stays.** If most boot clocks leap alike, overrides lose that much, which 0.11.0's did not. The nodes read the same clocks as after a pause of all in which the calendar was put back, where that time did pass. `BootClocks.OfAllNodesMayLeapAlike` is expected to fail.
Keeping an override aside for such time, as for downtime, has not been tried.
