# Fixes that yield no evidence keep a place fresh

Status: open. Found by a tester (a model) while spoiling a feed in ways that keep its volume.

**How it shows.** A queue of 271 s ended after the feed had become useless. 140 s later answers still had 241 to 290 s of
delay, and were 4 to 6 s old. The feed gave each fix a new driver, gave all fixes one driver, rounded places to 0.01 degrees,
or lay 700 m off the roads. Fixes with 500 m of error keep a place fresh too.

**Cause.** `Places::judge` counts every fix. Only those of drivers whose fixes are over 75 s apart are taken back.

**Test.** `BrokenFeed.FixesThatAreOfNoUseDoNotKeepAPlaceFresh` is expected to fail.

**Failed attempt.** Taking back every fix that has no road, or that starts a track, passed that test. But useless fixes beside
a healthy feed then made it 336 s old (`BrokenFeed.NorDoTheyAgeAHealthyFeedBesideThem`). And as all tracks start anew after a
power cut, answers were no longer fresh within 10 s (`Leader.AfterAPowerCutSlowOwnersSealsAreCommittedAsSoonAsTheyCome`).
A fix probably needs a usual volume of followed fixes for each place, kept in the seal.
