# A fix that is sent again hides a blocked tunnel

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** If each phone's last fix before a blocked tunnel was sent again and again, the tunnel had 2 s of delay for 217 s.

**Cause.** A repeat moved on the time from which its driver counts as silent.

**Fix.** A repeat now reaches nothing beyond the ledger and the marks. Nor is an old reading with a new time a sign of life, if the matcher leaves it out.

**Test.** `Tunnels.OneThatIsBlockedShowsThoughEachCarsLastFixIsSentAgain`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
