# A closure that is set under slow clocks ends early

Status: fixed. Found by a tester (a model).

**Seen.** A bridge was closed for 85 s while all clocks were four minutes slow. They were put right 12 s later, and trips crossed the bridge after 17 s.

**Cause.** The duration was turned into a date of the calendar.

**Fix.** An override with no start now [lasts by the cluster's time](../override-lifetimes.md), which also gives the cost. `Lifetimes.NoStepOfTheClocksShortensAClosure` shows it.
`CalendarSteps.StartAndEndNoClosureForGood` had demanded that such a closure lapse under fast clocks, and now demands that it hold.
