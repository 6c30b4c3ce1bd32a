# Hours that begin with an `off` rule held at all other times

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** `no @ (PH off; Mo-Fr 07:00-09:00)` closed a road all weekend.

**Cause.** `OpeningHours` started from "holds" whenever the first rule was `off`.

**Fix.** It does so only if every rule is.

**Tests.** `OpeningHours.HoldAtTheTimesThatTheyName`.

**Cost.** None. Existing maps get the fix in their next snapshot.
