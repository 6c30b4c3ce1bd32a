# Stop and go was missed, or overstated fivefold

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Waves at a quarter to a fifth of free flow gave 20 to 1,226 s, where the truth was a steady 200 to
450 s.

**Cause.** A spell ended at any roll that brought its pace under 7, so each stop was a spell of its own, too slow for
ordinary traffic and too short for a queue.

**Fix.** The pace is now 4 under good GPS, and the queue is bounded by what its cars lost.

**Test.** `PlainJams.StopAndGoHasASteadyDelay`.

**Failed attempts.** A pace of 3 failed `Jams.ClearWithinTwoMinutes`. A pace of 4 under poor GPS too was not kept, as 3
there had joined ordinary stops downtown.

**Limit.** A roll of over 200 m still ends a spell.

**Verdict.** Tried and failed. [Slower easing off](../late-jams.md#constants-and-rules) raised the answers that show a lasting jam from 89.1% to 90.3%, with 7% to 14% more false jams. Longer spells failed too, as below.

**Expected failure.** In `PlainJams.StopAndGoWithLongRollsHasASteadyDelayToo`, cars stand and roll for 60 s in turn, and the delay swings from 62 to 494 s.

## Long waves never show

Found by a tester (a model) in a drawn scene. With waves of 90 s, every car lost over 170 s, and the delay was at most 13 s.

**Cause.** Cars roll some 340 m between waves, so each stop is a spell of its own. A car that has only stood, for under 100 s, may be at a kerb or a light that the map
lacks, and such cars start no jam (`Bounds::only_waits`). A long line of them was an exception only on a road that had had no passers.

**A fix that was undone.** It was one on any road, away from lights, if four cars had stood for 30 s, the line was over 200 m long, and nobody had got past any of its cars.
The scene then gave 260 to 577 s. But [one red at a light that the map lacks](wave-one-red-or-four-kerb-stops-make-jam.md) made a jam too.

**Test.** `PlainJams.StopAndGoWithLongerRollsStillShows`. It is an expected failure.

**Failed attempts.** Letting a spell last through a roll of 500 m also ends the flicker, but more than doubled false jams where drivers stop twice at kerbs.
So the second stop was doubted: after a roll of 150 m, it counted only if three cars made one and none was passed. That is the best rule on drawn streets, but in SUMO it
showed fewer jams in time, with more false ones. With 120 m it had no more false ones on seed 7302, but 0.3 points fewer answers in a jam showed it.

**Method.** Each drawn row has 300 random streets, with seeds from 9001, on which nothing was tuned. A false jam there is a delay of over 60 s, and over the red if there is one.
SUMO's rows pool eight runs: Porto and Malta on seeds 7302 and 7303, with 5% and 15% of cars sending. We tried rules on 7301, chose the 150 m on 7302, and chose between the two rules by this table.
[The patch](../../experiments/long_waves.patch) has the rules and the streets.

| | Before | A long line | A doubted second stop |
|---|---|---|---|
| Stops of 60 to 120 s: streets that never show half of their delay | 62 | 1 | 9 |
| Their estimates under half of it, and over twice | 31.1%, 10.2% | 8.0%, 13.4% | 7.7%, 11.3% |
| Stops of 20 to 60 s: streets that never do | 6 | 0 | 5 |
| False jams two minutes after the waves have ended | 0 | 0 | 0 |
| At a light, and at one that the map lacks | 0.05%, 0.11% | 0.05%, 0.11% | 0.05%, 0.16% |
| At a kerb, and at one before a light | 0.04%, 1.72% | 0.04%, 1.72% | 0.03%, 0.74% |
| Where 10% to 70% of drivers stop twice, or three times | 3.91%, 5.26% | 3.96%, 5.42% | 3.34%, 3.58% |
| SUMO: jams shown in time, of 702 | 630 | 630 | 348 for 350 on 7303 |
| False answers where cars stand, of 752,059 | 2,340 | 2,341 | 1,504 for 1,501 on 7303 |
| Elsewhere, of 5.2 million | 3,157 | 3,157 | 1,168 for 1,133 on 7303 |

**Rate.** This is an error of the estimate, which [the families](../jam-families.md) `stop-and-go` and `long-waves` measure. With [the floor](../jam-floor.md), `PlainJams.StopAndGoWithLongerRollsStillShows` passes, and is no longer an expected failure.
