# Fixes that yielded no evidence kept a place fresh

Status: fixed. Found by a tester (a model) while spoiling a feed in ways that keep its volume.

**How it showed.** A queue of 271 s ended after the feed had become useless. 140 s later answers still had 241 to 290 s of
delay, and were 4 to 6 s old. The feed gave each fix a new driver, gave all fixes one driver, rounded places to 0.01 degrees,
or lay 700 m off the roads. Fixes with 500 m of error kept a place fresh too.

**Cause.** `Places` counted every fix before it was matched.

**Fix.** The matcher gives each fix a `Worth`, and a place counts only those to which a car was followed. Its usual volume is
of the same fixes, so useless extras neither age a healthy feed nor raise what is expected of it. First fixes give a new or
undated place its time once, which is taken back after 80 s if only first fixes keep coming. On real processes all five feeds
are now 166 s old after 165 s, as a stopped feed is.

**Tests.** `BrokenFeed.FixesThatAreOfNoUseDoNotKeepAPlaceFresh` and `AFeedOfFirstFixesIsTrustedOnlyUntilSecondOnesAreDue`, and
for the other side `NoExtrasAgeAHealthyFeedWhileTheyComeOrAfterwards`. The town of `PlacesTest` got one more kilometre of
road, since its late fleet had been driving beyond the road's end.

**Failed attempt.** Taking useless fixes back from the count of all. Useless fixes beside a healthy feed then made it 336 s
old, and as all tracks start anew after a power cut, answers were no longer fresh within 10 s.

**Cost.** A feed that comes back after over 75 s is fresh from its second fixes, not its first. A sender that gives each
driver only one fix, or fixes over 75 s apart, keeps no place fresh. An earlier release's seal has a usual volume of all
fixes, so a feed of which nine tenths are useless looks like a fall once after the upgrade.
