# Navigate held a driver at an old place after a short cut

Status: fixed. Found by a tester (a model).

**Seen.** A driver turned round 1.5 km before the route did. Every later fix lay on the way back, but with `progress` the driver was held at the old place for 90 to 110 s.

**Cause.** A place further along the route cost as much as driving there along the route. A fix that fits the route also raises the cost of being off it to that. So taking each fix for a stray was cheapest, until enough time had passed.

**Fix.** If a fix fits the route and would be taken for a stray, each place that it fits costs at most 3 more than that stray. A second fix that agrees then wins. A stray that agrees with the two before it costs 4 more, so three such fixes also take a driver off the route, where five were needed. A stray that is repeated with a later time now counts as a fix, since a car may stand there.

**What failed.** At first a short cut cost only 1 more than a stray, and the second of two agreeing strays already cost 2 more. The wrong answers among strays then rose from 373 to 849 with a token, and from 2,605 to 3,688 with a trail.

**Test.** `Progress.FixesThatAgreeFindADriverWhoHasTakenAShortCut` and `Progress.ThreeFixesThatAgreeTakeADriverOffTheRouteHoweverFarAway`.

**Cost.** On 2,000 drives from seed 900000 in each of Porto and Malta, seven scenes had the same wrong answers as before. Among strays, 392 of 406,184 calls with a token are wrong, for 373. Nearly all of the rise is false `off_route`. It applies from version 7 of the rule on.
