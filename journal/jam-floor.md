# A floor under jams

## The problem

The brief says that a new jam shows within two minutes. No estimator can promise that for every jam, as 1% to 3% leave too little in the probes.
So nothing about jams could be checked as a promise. The aim was a plain case that always shows, and that a checker can recognize from the probes alone.

## The design

`LossMeter` keeps the time that each car has lost over its last 200 to 250 m, in five stretches of 50 m. `JamFloor` lists the cars that have lost much, and runs after the estimator and the held jams.
Where three are within 240 m on one corridor, it slows their segments until the road within 150 m has 65 s of delay. Neither reads the estimator's state, so [another estimator](jam-sums.md) gets the same floor.
The one exception is a start from a summary, which has no room for the floor's cars. They are then rebuilt from its spells.

Each bound in the code is a little wider than the promised one, and each doubt about a passer goes against the passer. So the code may act where the promise does not hold, but never the reverse.

| Choice | Options | Why |
|---|---|---|
| Where the loss comes from | The hold meter's spells; a sum that fades with distance; stretches of 50 m (chosen) | Spells end at any long roll and ignore a pace under 3, and a fading sum can be as little as a third of the loss. Neither bounds the promised quantity |
| When it acts | After the case has held for a minute; at once (chosen) | A batch may take the whole two minutes to reach a snapshot, so any wait breaks the promise under faults |
| How long a passer counts | 10 minutes; 30 (chosen) | With 10, two scenes of a rank whose passers pause became jams |
| Where the delay must lie | On the drivers' own segments; within 200 m (chosen) | Every three cars of a long queue would get 60 s of their own, and so ten times what they had lost |

## What went wrong on the way

The first form failed ten older tests, all with a false 60 s. None was changed. Each of these mended some:

- Passers counted only once a car had lost 30 s. They now count from when it slowed.
- Cars that park in no order pass each other without leaving the segment. A later car that first slows ahead of an earlier one has now passed it.
- A new owner met a rank's taxis as cars that nobody had passed. A track that begins held up now counts only if the floor already knows its driver.
- The matcher puts a ramp's cars on the motorway. The floor leaves such stretches to the estimator, and the promise says so.
- The wait at a light was not counted, so a red of 90 s cost 108 s.

The oracle then found the opposite errors, in 11 of 600 worlds. One stray fix had struck a car off the list, and the cars behind a queue that moves off had counted as passing it.
A car is now passed only if it is still slow after the passer has left.

Two more showed only on thousands of worlds. GPS error moved a standing car across a junction and back, so that it seemed to have just arrived ahead of the others.
And a rank's newest taxis lost their 90 s before the next passer came, which raised overstated answers in that family from 8.6% to 13.6%. Cars in line with a passed one now do not count.

A report with every slow fix cost 6.1% more instructions a probe. One every 16 s cost 4.1%, but a new owner then reached the floor up to 16 s later than the old one, which `Succession` caught.
So a car reports each fix while its loss is between 76 and 100 s.

## The test

`JamFloor.ThreeDriversWhoHaveEachLostNinetySecondsMakeSixtyOfDelay` draws crawls, waves and stops with random phones and one change of owner, and reads the promise from the fixes with code of its own.
Its first worlds were too easy: without the floor, only 1 of 100 failed. With cars that stop in line and far apart, 7 did.
Rule B17 of the promises' check keeps three such cars standing through a cluster's faults.

Of 3,000 seeds, two fail: 2719 and 2869. In both, a car that should count is missing after a start from a summary, which the test makes with no replay of probes. By reading, it slowed in those very seconds, and so was in no spell. The promise leaves that out, and the oracle does not.

Most of the oracle's failures along the way were its own. It must be as ready as the matcher to see an overtaking between two fixes that are 15 s apart.

## What it costs and gains

These compare 0.10.0 with the same estimator and the floor. [The families](jam-families.md) have the whole table.

| | 0.10.0 | With the floor |
|---|---|---|
| SUMO's San Francisco: shown within 120 s, of 2,391 jams | 90.1% | 90.4% |
| False jams there | 0.135% | 0.137% |
| Of answers at its ranks | 3.6% | 4.0% |
| Long waves shown in time | 71.8% | 85.6% |
| Jams with a fix every 20 to 60 s shown in time | 81.6% | 94.0% |
| Overstated answers at drawn ranks | 8.6% | 8.8% |


With the floor, a probe took 4.1% more instructions and 5.8% more simulated cache misses than its budget in `bench/counts`, and a track has 16 more bytes. The floor's own functions were 2.4% of the instructions.
The budget was raised to those counts. Later fixes, and other changes at the same time, added 1.9% and 1.7%.
