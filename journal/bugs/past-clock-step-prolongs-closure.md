# A step of the clocks that is over prolongs a closure

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** A closure of 50 s lasted an hour or two more if the clocks had been fast across a restart before a backup, or slow during a restore or an upgrade.

**Cause.** A backup took its end from a lead that the wrong clocks had raised. And a date was turned into the cluster's time by the calendar of that moment.

**Fix.** An override keeps the end that it was set with, and a backup goes by that. One that is taken over at a time before its own setting has at most its whole duration left.

**Test.** `CalendarSteps.ThatArePastProlongNoClosureInABackup` and `CalendarSteps.LeaveAClosureThatIsTakenOverUnderSlowClocksAtMostItsDuration`.

**Cost and wrong turns.** An override takes 7 more bytes. After a restore or an upgrade under slow clocks it can still end late, by as much of its duration as had passed.
