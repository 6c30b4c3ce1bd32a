# A week of 0.9.0 that loses its index stays degraded

Status: open. Found by a tester (a model), in fixes that were never released.

**Seen.** After all its files come again the times are right, but departures stay degraded until a day of live probes. So do those of a region that a switch has cut anew.

**Cause.** Such a week has no hash of its files until it is next saved.

**Tried.** Nothing yet.

**Test.** None.
