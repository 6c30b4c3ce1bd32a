# After a gap in the feed, a standstill was free flow for good

Status: fixed for gaps of up to 30 minutes. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Twenty standing cars whose fixes stopped for 350 s, or for 80 s while they halted, were never a jam
again.

**Cause.** Only the track knew that a car had driven in, and a gap of 75 s reset it. Spells expired after 300 s even
with the whole feed away.

**Fix.** A spell ages only while the feed goes on without it. One that has lapsed is kept, and sealed, for 30 minutes of
such silence, and goes on if its car is heard there again. The matcher remembers for up to 10 minutes where a silent car
was and that it had driven, and for 30 if nobody else is heard either. The seal has that it had driven, but not where, so a new owner knows it too.
A car that stands on a motorway is never parked.

**Test.** `BrokenFeed.AStandstillOutlastsAGapInItsFixes`, `BrokenFeed.CarsThatStopWhileUnheardAreAStandstill`,
`BrokenFeed.CarsThatStopInTownDuringALongGapAreAStandstill`, and `BrokenFeed.PhonesThatComeOnInTheMorningAreStillParked`
for the other side.

**Impossible.** Off the motorways, cars that halt during a longer gap give the same fixes as phones that come on in parked
cars, as in the last test. They show once they move up.
`BrokenFeed.AndSoAreThoseThatStopDuringAGapOfOverHalfAnHour` has those fixes, and is expected to fail.

**Cost.** The place of a car that fell silent in a jam stays in the seals for 30 minutes in place of 5, and for as long as
its feed is down. The seal's evidence is now `KEV4`, with six more columns for each spell. The fix first caused
[false jams at kerbs](traffic-outage-makes-kerb-jams.md).

**Verdict.** What is left is proved impossible from fixes alone, by the two worlds above.
