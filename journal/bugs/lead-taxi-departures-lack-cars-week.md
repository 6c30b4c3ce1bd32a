# Departures of taxis and motorbikes lacked the cars' week

Status: fixed, probably by 242f974e. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** On a road that always took 301 s, a taxi's departure in two hours got 134 s, unmarked.

**Cause.** The forecast faded towards the profile's own week, which was empty.

**Fix.** They borrow the cars' week.

**Test.** `BorrowedWeek.TaxisAndMotorbikesWithoutProbesFollowTheCarsWeekOnceThatIsInUse`.
