# In an upgrade from 0.10.0, a step back made taxis' old traffic look fresh

Status: fixed. Found by seed 3 of `OneTimeInAnUpgrade.NoAgeIsTooLowBeforeOrAfterItEnds`, on a branch that was later rebased, and traced there.

**Seen.** In the simulation, at feature level 2. The clocks stepped back a day, so that every fix was refused, and all ingest nodes then restarted. The cars' age was rightly unknown. Taxis and motorbikes called the same traffic fresh, though it was seven minutes old.

**Cause.** The cars' seal had dates that lay in its own future. The leader calls such an age unknown. A region that borrows from the cars cut the dates down to the present instead.

**Fix.** Whoever reads a seal's dates takes them for unknown if they are over 5 s ahead of its making. The seed then passes on that branch.

**Wrong guesses.** The report blamed a map switch, and ages that were 4 s too low. That was only when the test stopped its feed, and so could see the fault. The level "never rose" because the test lets no time pass after a failure. Seed 14 does not hang: it takes 5 s like the others, and the runs had ended at a limit of 70 s.
A story that was written for the fault passed without the fix, so the test is of the reading alone.

**Test.** `SourceDates.FromBeforeAStepBackOfTheCalendarDateNoPlace`.
