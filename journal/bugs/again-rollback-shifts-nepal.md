# A change of clock by three quarters of an hour moved the week

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** After a switch from Kathmandu's time to UTC and a roll-back, the probes' rush came half an hour late.

**Cause.** The clocks' difference was rounded half up: 11.5 half hours to 12 one way, and to 11 the other.

**Fix.** It is the difference of the two local half hours in which a lesson would be filed.

**Test.** `CarriedWeek.ProbesKeepTheirMomentsOnTheWayToAndFromAClockOfThreeQuarters`.

**Cost.** None.
