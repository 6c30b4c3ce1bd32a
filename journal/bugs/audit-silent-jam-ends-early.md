# A silent jam ended early when another formed further along

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Jams whose cars had fallen silent went after 150 s in place of 300, once cars were held up 300 m
further on.

**Cause.** A car counted as gone if any car in its queue had been heard for 20 to 60 s longer.

**Fix.** That now takes two other cars, within 100 m of it.

**Test.** `BrokenFeed.ASilentJamLastsFiveMinutesWhoeverElseIsHeldUp`.

## It came back as a lighter jam

Fixed in 0.11.1. With 0.11.0 no jam ended, but one street of ten took 235 s where the case asks for 246 s.

**Cause.** The two jams form one queue, and `Bounds::limit_by_age` gave a queue 200 s beyond a crawl for each 700 m. So the silent jam gave up part of its delay to the new one, 340 m ahead. In a drawn scene its segment fell from 320 s to 262 s.
The case's 259 s and 235 s are 5 and 5.5 km/h, one step of a stored speed apart, so a small change to the estimator could tip a street over. Which one did was not bisected.

**Fix.** Each line of four or more held cars, with 250 m of open road before the next, has a bound of its own. The drawn segment now takes 360 s.

**Cost.** With this and the other fixes to jams of the same day, the mean error of trips in SUMO's Porto went from 151.8 s to 152.1 s. [Shown and false jams](../jam-sums.md#the-baseline-for-0111) stayed the same.

**Test.** `SilentJam.IsNoLighterForAnotherFurtherAlong`.
