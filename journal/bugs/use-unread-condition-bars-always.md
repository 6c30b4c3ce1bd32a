# One unread part of a condition barred the road for ever

Status: fixed.

**Seen.** `no @ (2019 Jan 01-2019 Feb 01 AND wet)` and `no @ (sunset-sunrise)` barred a road at noon.

**Cause.** A clause was readable or not as a whole, and the parser knew no sun times, seconds or dates with times.

**Fix.** A clause has the hours when it may hold and those when it surely does (`read_hours`). Restrictions use the
first, and permissions the second. Sun times come from the map's position. Seconds, dates with times, `tons`, `axles`
and lists of vehicles are read. Keeping the longest readable start of a rule was dropped on paper: of `Mo bis Fr` it
keeps only Monday.

**Bugs of the fix.** Found by a tester (a model) while reading it. `sunrise-02:00` and `dawn-00:00` never held, as both
ends lie in the morning. A span from an event of the sun to 03:00 or earlier now passes midnight. And of two nights in a
row, each given by dates with times, the second cancelled the first from midnight on. See
[`use-dated-closures-cancel-each-other`](use-dated-closures-cancel-each-other.md).

**Tests.** `OpeningHours.HoldAtTheTimesThatTheyName`, `TimedRules.OfSeveralNightsInARowAllHold`,
`TimedRules.AreLimitedByThePartsThatCanBeRead`, `TimedRules.AreReadInTheirRarerSpellings`,
`RulesInForce.FollowTheSunOfTheirPlace`. `OpeningHours.AreRefusedUnlessAllIsUnderstood` no longer lists
`sunset-sunrise`, and lists two broken sun times instead.

**Cost.** Maps must be built again, and 0.5.0 cannot serve a new map that has such rules.
