# With no times, Match bills two near strays

Status: partly fixed. The real trip is right, and strays with a straight road to them are still billed. Found by a tester (a model).

**Seen.** A real trip of 1,387 m gave 4,744 m with no times.

**Cause.** Two strays in a row lie 500 m off the path and 250 m apart. With times, no car could have reached them. With none, only the trace's other steps of up to 180 m speak against a drive there and back.

**Fix.** A step with no time was judged only by its straight line, here under three of the trace's long steps. From version 7 of the rule on, its length by road counts in the same way (`Odds::way_round_cost`). The trip now has 1,392 m.

Of 40 such pairs of strays beside a drawn street, 27 were billed and now one is. Of 115 simulated trips with a fix every 30 s, no times and two far strays, 7.8% were over 500 m off and now 4.4% are. Half the weight left 6.1%, and twice the weight gained nothing. Trips with no times and no strays keep their share of right fares, in Porto's real ones too.

**What is left.** If roads lead straight to the strays and back, the trace is also that of a true detour with sparse fixes.

**Tests.** `StrayFix.TwoWithoutTimesAreLeftOutIfTheRoadsToThemAreALongWayRound`. `Fare.LeavesOutTwoNearStraysWithoutTimes` is expected to fail.
