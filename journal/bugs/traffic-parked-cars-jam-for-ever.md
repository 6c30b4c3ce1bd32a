# Cars that crawled to their spaces were a jam for ever

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Five cars that crawled for 60 m and parked still gave 691 s of delay after 12 hours.

**Cause.** A car that had once moved up could never count as parked.

**Fix.** It is parked two hours after it last gained ground.

**Test.** `Queues.CarsThatCrawlToTheirSpacesAreParkedAfterTwoHours`,
`PlainJams.CarsThatCrawledToTheirSpacesAreParkedUnderAnyGps`, and `PlainJams.AQueueThatHasMovedUpForHoursIsNotParked`
for the other side.

**On the way.** That alone failed for phones with no speed, whose error passes for a move every hour or so. After ten
minutes still, a car must now get clearly beyond where it has been.
