# Finding jams as queues

The spells described here are still in use. The rules that judged each queue gave way to [a fitted model](delay-model.md).

## The problem

The [witness rules](speeds-and-jams.md) asked whether one car creeps, and took standing as evidence against a jam. Real
jams stop and go. With the [new judge](traffic-judge.md), those rules showed 61% of SUMO's jams within 120 s and 30% of
our own world's, and no standstill there. They also lost a standstill with its owner, and dropped a batch that came late.

Figures here are percentages from `kestrel score` on the tuning runs: two SUMO recordings of Porto and one of Monaco with
10% of cars as probes, and our own world on Porto. The judge's file has the maps and seeds that were held out.

## Two designs

Both read the same reports from the matcher: the time spent and the distance gained by each slow car, and who drove
through a whole segment.

- **A pooled window** keeps fading sums of time and distance for each segment, and adds them up over 100 m either way. It
  calls a jam where the speed is under a quarter of free flow, two drivers were slow, and few got through. It is
  `experiments/pooled_window.patch`.
- **Queues** keep each driver's spell from slowing to getting away, until later drivers disprove it. Spells are pooled
  along a corridor in the same way, but each is first weighed by how unlike an ordinary stop it is.

| SUMO, Porto 1 / Porto 2 | Shown in 120 s | Queues in 30 s | Answers with half the delay | False where cars stand | At ranks |
|---|---|---|---|---|---|
| Witness rules (Porto 1) | 61 | 44 | 41 | 1.2 | 11 |
| Pooled, 90 s | 82 / 74 | 51 / 43 | 79 / 79 | 3.1 / 2.6 | 61 / 41 |
| Pooled, 45 s | 89 / 85 | 62 / 54 | 79 / 80 | 3.7 / 3.6 | 80 / 65 |
| Pooled, 90 s, fewer passers veto | 70 / 63 | 43 / 40 | 75 / 76 | 2.1 / 1.7 | 39 / 25 |
| Queues (chosen) | 86 / 86 | 56 / 60 | 77 / 83 | 0.8 / 0.3 | 2 / 1 |

| Our own world, Porto | Shown in 120 s | Queues in 30 s | Answers with half the delay | False where cars stand | On other roads |
|---|---|---|---|---|---|
| Pooled, 90 s, seed 1 | 92 | 21 | 99 | 0.6 | 4.8 |
| Queues, seed 1 | 96 | 36 | 99 | 0.5 | 2.0 |
| Queues, seeds 75 / 76, not tuned on | 96 / 97 | 31 / 42 | 98 / 99 | 0.1 / 0.7 | 3.4 / 1.8 |
| Seed 75, with a new owner every 100 s | 98 | 31 | 99 | 1.5 | 5.1 |

The window is a fifth of the code, and with a short memory it is as quick. It cannot tell a rank from a jam: thirty taxis
spend far more time on a road than the few probes that pass them, and a sum forgets that *these* cars were passed. The
spells also give a new owner something to carry on from, and give late fixes a time of their own.

## The steps that mattered

| Change to queues, SUMO Porto 1 | Shown in 120 s | Queues in 30 s | False at ranks |
|---|---|---|---|
| First version | 85 | 60 | 25 |
| A car that draws up behind one at a rank has joined it; passers count over a whole spell; queues join round corners; a halt counts sooner away from lights | 89 | 70 | 5.1 |
| A car that never drove in marks a rank | 88 | 69 | 3.0 |
| Old traces fade, passers weigh against a queue, and one driver weighs 0.84 at most | 85 | 56 | 2.2 |

The last step gave up three or four jams in a hundred to bring false jams from 1.3 to 0.9 there, and from 1.1 to 0.3 in our
own world. With a fix every 30 s, false jams were 4.3 until a slow leg also needed a slow reported speed, and are now 0.4
to 0.7.

We then varied 28 constants at once, each by 10% to 60%, in 42 pairs of runs. None moved the share shown in 120 s by a
whole point. The structure sets the result, so more tuning is unlikely to help.

## Where the limit lies

SUMO's 120 s target is missed, and having every car as a probe does not mend it (85%). We read the misses of three runs:

- **One lane is jammed and the next runs.** Those cars are passed as a rank's are. We cannot see lanes.
- **A jam on a road with a rank**, whose taxis still count as aside.
- **Gridlock.** The true delay is the judge's ceiling of 15 minutes because of a blockage that has yet to happen, or that
  lies on a branch with no probe. A standstill is given at most about 700 s for each 200 m.
- **Cars that SUMO inserts into a standing queue.** They never drove in, and look parked.
- **A mild queue at lights**, where each car stands for one red and then gets away.

A car that stands for 30 s looks the same at a kerb, at a light and in a jam, so stop and go rarely shows within 30 s
except on motorways. Steady creeps pay for this too: in the former simulated world 64% to 78% showed within 30 s,
against 85% to 93% under the witness rules, which presumed that a jam reached 350 m both ways. False jams on other roads in
our own world lie just past or opposite a real jam: an overstated reach, or cars matched to the wrong side.

With a new owner every 100 s, false jams triple. The cases that we read were downtown or at ranks. Sealing how far passers
lead helped little. Starting every segment with a full lead gave 1.0 in place of 1.6, but a quarter fewer queues showed in 30 s.

## A second pass, from the cases

We printed each false jam and each miss with the spells behind it, and mended causes. Tuning used Porto's seeds 1 and 2,
its two SUMO recordings and Monaco's. Figures are percentages, each against the code of that moment, so they do not add up.

| Cause | Change | Effect |
|---|---|---|
| A car leaves a jam, stops at a kerb or a light within 200 m, and the stop has the weight of its whole spell | A lone driver on a segment that others get through neither moves the head nor has a queue of its own | Past or opposite a jam, 1.3 to 0.45 |
| One standing car round the corner ahead borrowed the jam's proof | A jam spreads only backwards to a lone driver | The same, 2.1 to 1.7 |
| Queues were joined across the place where cars get away | They are cut there | Where cars stand, 0.62 to 0.55 |
| 25 m of presumed standstill is 90 s on the next segment | Presumed road is no slower than 2 m/s | Where cars stand in SUMO, 0.88 to 0.82 |
| A creep reached 180 m ahead however long it had been watched | It is presumed to be 500 m long in all | Past a steady creep, 4.0 to 2.8 |
| Creeping cars 300 m apart were not joined | They join at up to 520 m | Steady creeps in 30 s, 60 to 66 |
| A head that cars left minutes ago took the speed of those standing behind | It is dropped after 100 s | At SUMO's ranks, 1.3 to 0.6 |
| A new owner forgot the passers' lead, and the cars in mid-segment | The lead comes from the sealed evidence, and those cars are uncertain passers | With lost nodes, 0.82 to 0.68 for the second part, and 0.77 to 0.68 for the first |
| One car parked at a jam's head made the whole queue a rank | Cars that outrun a rank, where nobody gets past, are traffic | Found by a new test; no change in the score |

These did not pay, and were not kept:

| Tried | Result |
|---|---|
| Dropping a lone driver's trace altogether, or wherever passers lead | Fewer false jams, and 1 to 4 points fewer shown in SUMO |
| Letting two getaways in mid-segment void what lay ahead | Cleared 3 points more in our world, and 3 fewer in SUMO |
| Weights of 1.3, 1.4 and 1.6 for a jam | 1.3 shows 2 to 3 points more in SUMO, and raises false jams in our world from 0.48 to 0.62 |
| Keeping lighter spells, and trusting a second stop at lights sooner | 1 point more shown, and false jams at lights from 0.3 to 1.2 |
| Ending a rank at any segment that nobody passes | False jams at SUMO's ranks went from 0.8 to 10, as ranks go round corners |
| A new owner presumes a recent passer on every busy segment | False jams from 0.70 to 0.46, and 1 point fewer shown. Sealing the real passers should get the first without the second |
| A getaway after 120 m, a slower standstill, a longer creep, a wider search round corners | At most 2 points shown, or 0.4 of false jams on other roads |

### What the judge counts

- **A fault, now mended.** Its window could skip a stretch's first metres, so a standstill there was no jam, and the right answer
  was a false one. With the same estimator, false jams on other roads went from 2.3 to 1.1 on seed 1, and those jams now have to show.
  Figures past or opposite a jam, and where cars stand, did not move.
- **U-turns.** The router charges 15 or 30 s for one and a recording's truth charges nothing, so on such a stretch even free flow
  is a false jam (48 s against 15, from the first answer to the last). These still count, and have a row of their own: 0.18 of Porto's 0.79 and 1.41 of
  Malta's 2.45. Without them both maps still miss.
- **The delay is not overstated for a jam that lasts.** Planted jams end after 330 s, and the true time knows that. With the
  same jams never ending, the median answer is 98% of the true delay, in place of 207%. But then only 80% show in 120 s and 25% of queues in 30 s, so
  short jams flatter those two figures.

### Held-out results

One run of the final code, on Porto 112 / Malta 111. [The judge's file](traffic-judge.md) has the figures before it.

| | Own | Own, lost nodes | Own, 60 M | SUMO 5% | SUMO 15% | 15%, lost nodes | SUMO 100% |
|---|---|---|---|---|---|---|---|
| Shown within 120 s | 97 / 100 | 100 / 100 | 100 / 100 | 84 / 78 | 88 / 90 | 88 / 89 | 88 / 82 |
| Of those that probes felt | 97 / 100 | 100 / 100 | 100 / 100 | 86 / 85 | 89 / 93 | 88 / 92 | 90 / 86 |
| Queues within 30 s | 33 / 21 | 32 / 21 | 64 / 69 | 67 / 55 | 63 / 57 | 64 / 56 | 48 / 43 |
| Flickered | 4 / 9 | 4 / 18 | 5 / 2 | 36 / 22 | 23 / 22 | 23 / 24 | 25 / 23 |
| Gone within 60 s | 97 / 96 | 99 / 92 | 97 / 93 | 97 / 92 | 96 / 96 | 93 / 89 | 98 / 98 |
| False, where cars stand | 0.21 / 0.13 | 0.50 / 0.25 | 1.36 / 0.83 | 0.88 / 3.58 | 0.79 / 2.45 | 0.74 / 3.71 | 0.82 / 0.76 |
| False, past or opposite a jam | 1.23 / 0.54 | 1.18 / 1.02 | 3.64 / 3.12 | | | | |
| False, all other roads | 1.07 / 0.51 | 1.03 / 0.93 | 3.40 / 3.20 | 0.36 / 0.68 | 0.36 / 0.55 | 0.42 / 0.61 | 0.43 / 0.41 |

Fewer false jams had a price. Queues shown in 30 s fell by up to 9 points, and jams shown in 120 s by up to 6 (Porto, SUMO 5%). With lost
nodes on Malta, flicker rose from 1 jam in 44 to 8, and false jams in SUMO from 3.21 to 3.71.

### The limits that remain

Of 292 jams in the two tuning recordings, 46 were late or never shown, a little before the final code. We sorted them by rule:

| Jams | Cause | Could an observer of the probes know? |
|---|---|---|
| 19 | Gridlock, with a true time of 14 to 15 minutes. Several were answered with about 430 s, just short of half | In 6 the probes' own pace never came to half of it. For the rest, only by guessing that any standstill lasts 15 minutes |
| 12 | Lights that cannot cope. Most probes stand for one red of 30 to 70 s, and the true delay is 80 to 250 s | Yes, from many cars together. One spell looks ordinary, and ordinary traffic leaves out a stop before the light's own segment |
| 7 | Found, but on too little of the stretch or too fast | Mostly |
| 5 | Cars that others get past, at a rank or in the next lane | Not by positions alone |
| 3 | Too few spells with any weight | Not settled |

So the judge is not to blame for most misses, and the best next step is an estimator of queues at lights.

- **False jams at 60 M's density** that we read are downtown, beside a real jam. With 35 m of GPS error, dozens of its hundreds of cars are
  placed in the next street, and a weight of 1.5 does not grow with the traffic.
- **False jams in SUMO** are ranks that few probes pass, and segments at a junction that a real queue shares with a free way.
- **Steady creeps** show in 30 s on 86% of motorways, 67% of main and tertiary roads and 40% of side streets (seed 1, all jams
  made steady), up from 79%, 60% and 36%. That is still short of the witness rules' 85% to 93%, which were measured on main roads in another world.
  Below about 0.7 m/s a creep is within a phone's error of speed, and looks like standing for the first half minute.

## Cost

Queues cost more than witnesses, chiefly at each estimate, where Porto's 8,000 spells are copied, sorted and pooled in
5 ms. The first version matched a third fewer fixes a core. These won most of that back: one array of spells in place of a
hash table of nodes, no report of a spell under 7 s, no search for most fixes of a car at rest, and a track that fits four
cache lines. A narrower beam in the open saved nothing. **The target of no fewer fixes is missed:** on Porto, on a
shared machine, `kestrel_bench traffic` gave 1.24 million a core against 1.33 for 0.3.0, and up to 15% fewer under load.
Matching alone is about as fast as it was. An estimate takes 54 ns a segment against 20, of which about 25 are for queues.

The second pass left matching as it was, and made an estimate about 5% dearer. The best of 16 runs in turns, before and after, gave
667 and 666 ns a fix, 56 and 59 ns a segment, and 1.22 and 1.21 million fixes a core. The medians were 0.96 and 0.90 million, on
a machine so busy that each program's runs spread from 0.8 to 1.2.

## Wrong guesses

- That a spell should bridge any run shorter than 200 m. Downtown, ordinary driving between lights then became one long
  spell, and nobody ever counted as a passer.
- That the matcher knows where a standing car is. A new owner puts half of them on the other side of the road, and their
  summed progress drifts forward. A mark now stays put until its car is seen to move.
- That a car must be seen to drive in. Phones come on line inside moving queues, and the fault tests plant jams that way.
  A speedometer that shows 11 s of rolling now counts as well.
- That a rank's cars may count as traffic again once passers stop. That raised false jams at ranks from 2.5 to 4.3 and showed almost no
  more jams. It now applies only to cars passed in their first minute, as when the next lane fills up.

## Left for later

`RegionTraffic::estimate` makes the speeds afresh each time, and `Jams` keeps nothing that depends on what was published.
A step that holds back small changes can go at its end, and must pass those whose evidence is `kJamEvidence`.
