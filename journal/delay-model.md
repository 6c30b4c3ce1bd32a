# A fitted model of delay

## The problem

The [queue rules](queues.md) gave each queue a verdict, and had stopped improving: varying 28 constants moved nothing.
They showed 86% to 89% of SUMO's jams within 120 s, with 1.0% to 2.3% of false jams where cars stand, and over 3% on
other roads at 60 M drivers' density. Every case that we read needed several weak signs to be weighed together, such as
how many cars pass for each that stands, how poor the GPS is, and what lies round the corner. Rules do that badly.

## The design

The spells and their marks are unchanged. Above them:

1. `Queues` picks the stretches where two or more drivers are held up, so one device makes no jam.
2. `Survey` cuts these into cells of at most 60 m. It pools 40 sums over seven windows around each cell.
3. The time spent over the distance gained bounds the cell's delay: at most twice that pace, and at least that pace
   where three cars plainly stand in line.
4. A network of 10,593 weights chooses within the bounds. `bench/fit_jams` fits it to the true delay of whole stretches.
5. A jam that has lasted eases off over up to 25 s, and keeps its published speed through small changes.

It was fitted on 24 SUMO recordings of Porto and Monaco, 29 runs of our own world, and small scripted scenes. The ranks in
those recordings vary in length and speed, and our own jams in length of time, so that it cannot learn the judge's.
Malta was never fitted on, but two Malta recordings and three seeds of our world there helped to choose among designs and fits.

## What we tried

These are means over six recordings that were not fitted on, four of Porto and two of Malta, with 5% to 15% of cars as
probes. They are in percent. One or two ranks can move the false jams by 0.2.

| Design | In 120 s | In 30 s | Flickered | False where cars stand |
|---|---|---|---|---|
| The queue rules | 87.8 | 60 | 26 | 1.07 |
| No estimator of jams at all | 6.0 | 3 | | 0.32 |
| The first network, with no bounds | 89.4 | 72 | 22 | 0.72 |
| More sums, and no cost for overstating a real jam | 91.7 | 77 | 22 | 0.56 |
| With the upper bound and scenes, and no U-turns in the judge from here on | 90.9 | 76 | 29 | 0.41 |
| Easing off over 20 s | 90.9 | 76 | 24 | 0.48 |
| Easing off over 50 s | 91.0 | 77 | 19 | 0.59 |
| A lower bound for cars that move up too, in three forms | 90 to 91.5 | | | 1.0 to 2.1 |
| A lower bound for standstills only (chosen) | 90.9 | 76 | 24 | 0.50 |

- **The network without bounds gamed the judge.** Nothing in the score punishes an overstated jam, so it gave three cars
  at 7 km/h a speed of 1 km/h. The scripted tests caught that, and the score did not. The upper bound cost no detection.
- **Size does not matter.** Layers of 24, 48 and 128 showed 91.9%, 91.5% and 92.3%. Nor did a window on the opposite
  direction, or one on rival approaches to a junction. Averaging six or eight fits gained nothing beyond the noise.
- **More examples did**, a little: half of the recordings gave 0.33% of false jams in place of 0.27%.
- **It carries over between worlds only in part.** Fitted on SUMO alone, it showed 90% of our own world's jams, against 98%.
  Nobody has scored it on real jams. The bounds are there for that reason.
- **Fits differ.** Of the last eight, three passed every scripted test, and we shipped one of those. The others failed one to
  three, such as half of the delay throughout a stop-and-go queue. The scenes resemble those tests, so the tests guard the
  model and are no independent proof of it.

## Held-out results

Seeds 9101 and 9102 were used once, after the model was fixed. The dense runs have one seed. Each cell gives the queue
rules and then the model, in percent. The rules were scored with the judge's U-turns, and the last column is the model
scored that way too.

| Porto | Own | Own, lost nodes | Own, 60 M | SUMO 5% | SUMO 15% | 15%, lost nodes | SUMO 100% | 15%, U-turns |
|---|---|---|---|---|---|---|---|---|
| Jams that count | 214 | 214 | 114 | 149 | 258 | 258 | 323 | 255 |
| Shown within 120 s | 95.8 → 100 | 94.4 → 99.5 | 100 → 100 | 84.5 → 89.9 | 85.9 → 90.3 | 86.3 → 91.1 | 90.3 → 95.4 | 90.2 |
| Queues within 30 s | 35 → 70 | 35 → 67 | 62 → 88 | 61 → 75 | 57 → 73 | 55 → 74 | 51 → 77 | 73 |
| Answers with half the delay | 99 → 99 | 98 → 99 | 99 → 100 | 72 → 73 | 82 → 83 | 84 → 84 | 83 → 88 | 84 |
| Flickered | 8 → 6 | 5 → 5 | 1 → 3 | 27 → 23 | 19 → 20 | 21 → 23 | 32 → 22 | 19 |
| Gone within 60 s | 98 → 100 | 98 → 100 | 96 → 100 | 100 → 99 | 96 → 97 | 93 → 98 | 94 → 98 | 98 |
| False, where cars stand | 0.55 → 0.14 | 0.92 → 0.21 | 1.24 → 0.40 | 1.37 → 0.29 | 1.01 → 0.20 | 1.19 → 0.19 | 0.85 → 0.52 | 0.69 |
| False, other roads | 0.77 → 0.49 | 1.53 → 0.74 | 3.74 → 2.22 | 0.14 → 0.05 | 0.17 → 0.13 | 0.23 → 0.14 | 0.35 → 0.31 | 0.16 |

| Malta | Own | Own, lost nodes | Own, 60 M | SUMO 5% | SUMO 15% | 15%, lost nodes | SUMO 100% | 15%, U-turns |
|---|---|---|---|---|---|---|---|---|
| Jams that count | 83 | 83 | 41 | 160 | 308 | 308 | 449 | 307 |
| Shown within 120 s | 96.4 → 98.8 | 96.4 → 100 | 100 → 100 | 85.6 → 87.5 | 89.3 → 94.2 | 89.3 → 94.2 | 83.6 → 94.2 | 93.8 |
| Queues within 30 s | 20 → 77 | 20 → 73 | 77 → 90 | 64 → 76 | 60 → 81 | 58 → 80 | 50 → 74 | 80 |
| Answers with half the delay | 98 → 99 | 99 → 99 | 100 → 99 | 74 → 75 | 82 → 85 | 83 → 83 | 80 → 87 | 85 |
| Flickered | 6 → 5 | 5 → 6 | 0 → 7 | 28 → 25 | 21 → 20 | 23 → 23 | 29 → 20 | 20 |
| Gone within 60 s | 96 → 98 | 96 → 100 | 94 → 100 | 95 → 95 | 99 → 95 | 97 → 96 | 96 → 97 | 96 |
| False, where cars stand | 0.51 → 0.30 | 0.95 → 0.39 | 1.35 → 0.42 | 4.07 → 1.35 | 2.25 → 0.80 | 3.02 → 1.09 | 0.95 → 0.41 | 0.80 |
| False, other roads | 1.47 → 0.93 | 1.31 → 0.87 | 3.05 → 1.61 | 0.65 → 0.13 | 0.61 → 0.18 | 0.65 → 0.20 | 0.57 → 0.34 | 0.61 |

**The judge changed.** It used to lay some stretches through a hairpin between two carriageways, which SUMO's cars do not
take. The truth charged nothing there and the router 30 s, so free flow was a false jam. It now lays none through a turn of
15 s or more. That also changes how the other roads are cut into stretches.

The slowest of the 155 jams at 60 M's density showed after 62 s. We did not repeat the cluster run in which
[one took 153 s](scale-out.md), under rules that are gone.

The audit's planted jam is eight cars that creep for 20 s. Among live traffic on the generated map, the rules made the
median site 5.5 times slower, and 6 of 480 less than the four times that the audit needs. The model gives 8.8, and 1 of 480.
On Porto the counts are 27 and 16. So the rules left little margin, which probably explains the audit's one weak jam.

## Where the limits lie

**All jams within 120 s.** Of SUMO's 566 jams at 15%, 43 were late or never shown:

| Jams | Kind |
|---|---|
| 8 | The probes did not suffer half of the delay, or had not been on the segments that held it. On tuning runs these were often side roads whose cars SUMO never lets into a queue |
| 13 | Gridlock, with a true time of 14 minutes or more. Such cars look like those of a blockage that will clear in five |
| 17 | Shown, but late |
| 5 | Never shown |

So an oracle that pools the true pace of the same probes shows 96% (542 of 566), and one that knows the future of every
segment that a probe has reached shows 99% (562). The model shows 92%. With every car as a probe it shows 95%, while the first
oracle falls to 89%. Neither oracle has to avoid false jams.

Our own world's two late jams were standstills with seven and nine probes. In the like cases that we read, cars halt at the very
mouth of a side road, and are matched to that road, each one alone.

**False jams.** Two stretches at ranks make most of Malta's 0.80% at 15%. In the tuning cases, such ranks had no passer that
the matcher could be sure of, and a rank that nobody passes looks like a queue. Beside a real jam, the error is the first
segment past the head of a standstill, where no probe has yet been. Weighing that error six times as much, and
missed jams a third less, cut it from 3.5% to 1.2% on one seed of Malta, and queues shown in 30 s from 75% to 69%.

**30 s, half of the delay, and flicker.** The [reference with true positions of all cars](traffic-judge.md#where-the-limits-lie)
gets 74%, 88% and 19%, and the model is about level with it. The true delay jumps when a road blocks later on.

## What got worse

- A jam that ends after 330 s is overstated 3 to 4 times, where the rules gave 2.3 times. In SUMO it is 1.5 against 1.4.
- Four or more cars that stand in line can show as a jam for up to a minute, until the first drives on or somebody passes.
  That is the price of showing queues in 30 s. Two tests of kerbs and ranks now begin to look after that minute.
- A core matches about 3% fewer fixes. On Porto, the five best of 16 runs in turns averaged 1.29 million against 1.32.
  Matching costs the same, and an estimate 68 ns a segment against 55. The first version took 334, until the network was
  written in vectors, windows were kept for one queue at a time, and a queue was asked first only where its cars are.
- With a fix every 30 s, false jams on one seed of Malta rose from 0.34% to 0.57% where cars stand, and from 0.8% to 2.7% on
  other roads. Jams shown in 120 s rose from 90% to 100%.

## Wrong guesses

- That the rules' misses were faults of the rules. Many are at the limit of what the probes say, and a far more flexible
  estimator gained only four or five points. The large gains were in false jams and in speed of showing.
- That a car's summed progress tells when it last moved. GPS error walks a standing car forward by 0.05 m/s.
- That a new track which is slow again begins a new spell. After a takeover, that made a whole queue seem to get away.
