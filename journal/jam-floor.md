# A floor under jams

## The problem

The brief says that a new jam shows within two minutes. No estimator can promise that for every jam, as 1% to 3% leave too little in the probes.
So nothing about jams could be checked as a promise. The aim was a plain case that always shows, and that a checker can recognize from the probes alone.

## The design

`LossMeter` keeps the time that each car has lost over its last 200 to 250 m, in five stretches of 50 m. `JamFloor` lists the cars that have lost much, and runs after the estimator and the held jams.
Where three are within 240 m, at first on one corridor and now [on any way](#on-any-way-that-a-car-can-drive), it slows their segments until the road within 150 m has 65 s of delay. Neither reads the estimator's state, so [another estimator](jam-sums.md) gets the same floor.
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

## On any way that a car can drive

The first floor compared places along one corridor, so it [missed jams](bugs/floor-misses-plain-jams.md) wherever a corridor ends. Its test had one straight road.

`Ways` now searches the map's turns from each held car to the next two, up to 240 m. Three rules deal with places that fixes leave in doubt:

- A car within 18 m of a junction is also guessed to be on each road out of it. A passer there counts only for the road that it took. One of the three cars may be a guess.
- A car with another road beside it is followed on that one too. Its mean offset says which of the two is the guess.
- A passer needs a fix on the segment. Beside another road, passers count once the sum of their odds of being on this one has reached e to the 6.

Delay on the corridors beyond the way counts only as far as they have cars that have lost time. Counting all within 150 m left 30 to 55 s on the drivers' own way in about 1 of 80 scenes, and counting none raised the error in jams by up to 0.8 points.

**What looks the same.** With 6 m of error, any fixes of a car on a frontage road 12 m away could have come from the main road. So a jam beside a free frontage road and a rank with passers can send the same probes.
No rule can always tell them apart, and the floor takes the side of the jam until the passers' odds are 400 to 1. The same holds for a car within its error of a junction. Guessing at two such cars made false jams, so the promise allows one.

### The test

`JamFloor.Holds*` halts three cars on a random way, amid other cars that drive all around them and pass none. The oracle knows their true places, and adds up the weights of their own way, over all regions.
The maps are drawn towns with roundabouts and frontage roads, a generated map, and real ones. The first floor fails 23 of the 153 promised scenes that the test draws by default. Of 1,200 scenes, the first search by turns failed 35. Of 1,170 promised scenes, the last form fails 3: two in Monaco and one on the generated map.
In Monaco's two, the matcher had the cars far from their places on the right road, or all on a neighbouring one. Those are errors in following cars. In the third, a car stood 21 m past a hairpin, and so 16 m from the road before it. The matcher put it there, where others drove past it, and another of the three was at that junction already.

The oracle was eased twice while the floor was built, and the manual has both changes. A segment that is faster than free flow now counts as no delay, and scenes with two cars at junctions are held to a rate.

### Paying for it

A floor only adds delay, so with enough worlds it is always worse somewhere. It was in ten families. These changes were each measured on 120 to 300 worlds:

| Change | Gain |
|---|---|
| A passed car that has lost two minutes is left out of the ordinary speed | Overstated answers at ranks fell from 9.5% to 4.0%. Most had come from the mean speed, and not from any jam. With all passed cars, a steady owner became so much better than a new one that `Handover` failed |
| A jam eases off over 0.18 of its age, for 0.2, and three times as fast for each passer once the estimate has dropped it | About 0.1 points of error in each jam. At 0.16 a queue faded under sparse fixes, and tunnels keep 0.2 |
| Two later cars bring back a passed line only if they stopped in order | About 0.1 points of overstated answers by parked cars. Asking for three gained as much, and lost a real jam |
| A car that was last heard driving off stops counting after 35 s | It had counted for five minutes |
| Before lights, a loss of under 100 s waits for 45 s | Red lights score as in 0.10.0. Waiting everywhere lost all the gain in long waves |

No family is now [worse by more than 0.02 points](jam-families.md#after-the-floor-was-rebuilt). **SUMO's San Francisco is worse in one measure**, as the wider guarantee covers queues round corners:

| 16 runs | 0.10.0 | First floor | Two guesses allowed, but not at lights | Now |
|---|---|---|---|---|
| Shown within 120 s | 90.1% | 90.4% | 90.4% | 90.4% |
| False jams | 0.135% | 0.137% | 0.157% | **0.145%** ±0.003 |
| Mean error of trips | 242.1 s | | 242.1 s | 242.1 s |
| Answers over twice the truth | 3.05% | | 3.03% | 3.02% |

The rules for guesses were chosen on these runs, so they are no longer held out for the floor. In one run, about half of the excess came from roads beside and half from ways that leave a corridor. The first kind was then narrowed.

A probe's old budget holds again, at 11,262 instructions for 11,026 and 73.7 misses for 73.9. The floor still costs what it did. The gain is from the estimate of undriven roads, which reads 4 bytes a segment where it read 20, and unpacks four at once.
That saved about 275 instructions and 6 misses, for 4 more bytes a segment in memory.

### Real cabs

The questions are those of [the week's tables](week-table.md#real-cabs). The run had an early form of this floor, and the week's weights from before their last change. These are median errors in per cent.

| | 0.10.0 | Now | With a tenth of the cabs: 0.10.0 | Now |
|---|---|---|---|---|
| Leaving now | 13.66 | 13.49 | 13.85 | 13.86 |
| An hour ahead | 13.34 | 13.16 | 13.62 | 13.52 |
| A day ahead | 13.44 | 13.36 | 13.77 | 13.83 |

### The two tunnel fixes, on real nodes

Each scene ran on three roads with a mapped tunnel. After the feed was lost, 0.10.0 dropped two of three queues within 320 s, and this release kept all for the 360 s of the run.
After a backlog, 0.10.0 showed two queues for 200 s or more, well after their five minutes, and this release showed none.
