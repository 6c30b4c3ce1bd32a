# A last fix after a frozen place is not billed

Status: fixed. Found by a tester (a model).

**Seen.** A phone renewed its place every 75 to 120 s, and its trace ended with one fresh fix. Of 753 traces of Porto, 530 lost their end as `left_out`, 1.2 km on average.

**Cause.** The repeats before a last fix were always followed, so it seemed a stray after a stand.

**Fix.** [They go with the others](bill-stale-places-cut-fares.md) if the rest of the trace shows that the phone freezes. Two steps from repeated places that are too long for a standing start show that too. Without them, 203 lost their end.
Only trusting a last step that is out of reach was tried first, and left 356.

**Still open.** Twelve lose their end. With no earlier sign of freezing, the request looks like that of a parked car whose last fix is a stray.

**Tests.** `Fare.IsTheSameWhetherOrNotAPhoneRepeatsItsStalePlaces`. `ReachesALastFixAfterItsOnlyFrozenPlace` is an expected failure.

**Cost.** If a phone has frozen earlier, a stray after its last stand may be billed.

**Settled.** [The search](../explaining-traces.md) now weighs a freeze against a stray end. `ReachesALastFixAfterItsOnlyFrozenPlace` passes, and `PhoneFaults` covers the kind.
