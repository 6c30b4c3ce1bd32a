# Finding jams as queues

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

## Cost

Queues cost more than witnesses, chiefly at each estimate, where Porto's 8,000 spells are copied, sorted and pooled in
5 ms. The first version matched a third fewer fixes a core. These won most of that back: one array of spells in place of a
hash table of nodes, no report of a spell under 7 s, no search for most fixes of a car at rest, and a track that fits four
cache lines. A narrower beam in the open saved nothing. **The target of no fewer fixes is missed:** on Porto, on a
shared machine, `kestrel_bench traffic` gave 1.24 million a core against 1.33 for 0.3.0, and up to 15% fewer under load.
Matching alone is about as fast as it was. An estimate takes 54 ns a segment against 20, of which about 25 are for queues.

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
