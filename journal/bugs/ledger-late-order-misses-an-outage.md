# An order that came back after two restarts ended hours early

Status: fixed in 0.11.1. Found by seed 191 of `WideLedger.AgreesInAllThatWasWitnessed`.

**Seen.** An override of six hours was set under clocks that were 8 hours ahead. A fork lost it, the clocks were put right, and all ingest nodes restarted twice. Its holder then brought it back, and it ended at once. This never was in a release.

**Cause.** The first restart had moved the cluster's time on by 8 hours, as if for an outage. `count_downtime` took the override to have lived through the whole run before the second, so it counted only the second outage, and the step back could not undo the first.

**Fix.** An override from before the last run counts all the time since as downtime.

**Tests.** `Lifetime.CountsAnOutageThatItsOrderHasMissed`.

**Cost.** Such an override may last longer than it should, if the clocks have gone back.
