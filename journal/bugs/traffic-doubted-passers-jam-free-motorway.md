# Beside a ramp, a few cars on the shoulder could jam a free motorway

Status: partly fixed.
Found by a tester (a model) while trying to break [the fix for hidden standstills](traffic-free-ramp-hides-motorway-standstill.md).
That fix caused it, and no release had it.

**Seen.** Four cars stood on the shoulder, and a probe passed at 100 km/h every 20 or 40 s. Nobody drove the ramp, 7 to 14 m away.
In 5 of 12 cases the motorway showed a delay of 307 to 695 s, in some for as long as the run lasted. Before the fix none did.

A queue on the ramp also showed on such a motorway, under a GPS error of 5 m or more. Before the fix it came and went, with up to
191 s. With it, it often stayed, with 215 to 335 s. In those cases release 0.5.0 gave a few seconds, but it failed where GPS was better.

**Cause.** `Ramps::weigh` dropped passers until their evidence, which faded over 90 s, outweighed the cars that are held up. Few
passers with poor GPS, or in the lane next to the ramp, seldom got there. Cars that queued on the ramp counted as held on the road.

**Fix.** The evidence is now for "anybody passes on the road", so a ramp's car counts little against it. It starts when cars are
first held up, and fades over 10 minutes. A passer at the motorway's speed, far above the ramp's, needs a little less. A passer
counts from when a car slowed, and not from its first report. [A ramp's queue](traffic-ramp-jam-shows-on-motorway.md) is left out.

These are wrong answers in replays, with ramps 7 to 20 m away, 3 to 9 m of GPS error and six seeds.

| World | Before | After |
|---|---|---|
| 4 or 8 cars on the shoulder, and a passer every 20 to 60 s | 13.6% | 4.2% |
| 4 or 12 cars block the motorway, and the ramp flows | 7.5% | 3.1% |
| A queue on the ramp, and a passer every 40 s | 54% | 1.7% |

On a cluster, all 12 of the tester's cases now give at most 5 s, but for two that gave 202 s in the first half minute.

**Tests.** `Ramps.NorAreTheyWherePassersAreFew` and `Ramps.NorIsAQueueOnOneThatWasEnteredAtSpeed`.

**Left.** Eight cars on the shoulder, with a passer every 60 s and an error about as large as the distance to the ramp, are a jam in
35 to 48% of answers. It takes several such passers to tell the roads apart. `Ramps.ManyCarsOnTheShoulderAreNoJamWhereTheErrorReachesTheRamp` is
expected to fail.

**Failed attempt.** Doubling what a passer's speed counts for brought those to 18 to 33%. But four cars that blocked the motorway,
beside a ramp driven at 94 km/h, were then missed in 33% of answers in place of 14%. Before this fix it was 19%.

A second attempt let the passers from before the cars stopped give the motorway a head start. It only traded one error for the other, and is not kept. These are wrong
answers on 150 random streets of each kind.

| Head start, as a log of odds | Cars on the shoulder | Likewise, with the ramp in use | Blocked, and the ramp flows | Blocked, and cars divert to the ramp |
|---|---|---|---|---|
| None | 3.8% | 2.8% | 5.7% | 1.9% |
| 1 | 3.1% | 2.5% | 6.8% | 3.2% |
| 2 | 2.3% | 1.2% | 12.0% | 6.5% |
| 4 | 2.3% | 0.8% | 20.1% | 18.4% |

**Verdict.** Tried and failed, and not proved impossible. [A refit and looser constants](../late-jams.md#refitting) left the expected failure too.

**Rate.** This is an error of the estimate, which [the families](../jam-families.md) `ramp-shoulder` and `ramp-free` measure.
