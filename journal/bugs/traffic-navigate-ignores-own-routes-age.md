# Navigate passed a stale jam on the driver's own route off as fresh

Status: fixed. Found by a tester (a model) while reading what an answer's age is judged by.

**How it showed.** A driver's route crossed a town with a jam, whose feed then stopped. The jam pushed `best` onto a bypass. 80 s later
Navigate advised a change, with an age of 4 s, and passed `refuseDegraded` at a limit of 60 s, in 2 of 2 runs. After the fix that call is
80 s old and degraded.

**Cause.** Only the places on `best` counted, though `current` and `changeRoute` rest on the driver's route.

**Fix.** The busy places on both routes count. A plain Route that avoids the town is still fresh, as its own time is.

**Test.** `Engine.NavigateIsAsOldAsTheDriversOwnRoute`, which failed without the fix.

**Cost.** Navigate walks the line of the current route once more. That was not timed.
