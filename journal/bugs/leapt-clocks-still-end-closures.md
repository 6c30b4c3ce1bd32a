# A minority of leapt clocks still ends every closure

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** Two boot clocks of five leapt two hours while the other ingest nodes restarted. A closure of an hour was gone for good. So it was if one node of three leapt in both its clocks. 0.11.0 kept the closure in most of these stories.

**Cause.** The [first fix](lone-leapt-clock-ends-closures.md) gave a run up only if no peer knew it, and by the machine's own calendar. Two leapt nodes bore each other out.

**Fix.** After a gap in its ticks, a node keeps its run only if a majority agrees with it or a sure peer corrects it. The rule that took the earliest of the unsure times is gone.

**Test.** `BootClocks.OfAMinorityMayLeapTogetherWhileTheOthersRestart` failed without the fix. The stories in which a calendar leaps too were seen to pass only in the tester's case.

**Cost.** A node that was only paused while all its peers restarted now counts that time as an outage, by the calendar.

**A second fix, for a majority.** If most boot clocks leapt alike, they bore each other out, and overrides lost that much. A node now keeps its run after a gap only if its own calendar has come as far, or a sure peer corrects it. So the nodes begin a new run by the calendar.
If the calendars leap too, that looks like a pause of all. So overrides now count any minute with no manifest as downtime, which keeps them aside, and gives the time back when the calendars are put right.
Giving the run up after every pause of all nodes would have been one rule for both, but would cost quiet places their ages after each such pause.

**Its tests.** `BootClocks.OfAnyNumberOfNodesMayLeapAlike`, which was an expected failure, and `Lifetimes.NoLeapOfTheBootClocksShortensAClosure`.

**Its cost.** A pause of all ingest nodes in which their calendars step back now counts as an outage. If the calendars are put back after a minute or more with no snapshot, an override ends later by at most that gap.

**What stays.** A leap of most boot clocks by up to 3 s looks like a late tick. One of both clocks by under a minute looks like a long round, and the calendars' return like any step back. Overrides lose that much.
