# An `off` rule had no effect across midnight

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A gate with `24/7; 22:00-06:00 off` opened at midnight.

**Cause.** Today's hours and yesterday's overflow were judged apart.

**Fix.** One pass over the rules judges both, and an `off` that covers the moment ends both. So `Tu off` also ends what
runs over from Monday.

**Tests.** `OpeningHours.HoldAtTheTimesThatTheyName`.

**Cost.** None. Existing maps get the fix in their next snapshot.
