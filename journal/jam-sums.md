# Jams from sums

## The problem

The served estimator has grown by a rule for each wrong scene, to about 3,900 lines. It shows 90% to 93% of SUMO's jams within 120 s, where the probes allow about 97%.
An offline prototype with additive sums and one network showed more, but was only level on a city that it had not seen, and had met none of the drawn scenes.

The aim was 96% on maps and seeds that nothing was fitted on, with no more false jams than the served one has with [the floor](jam-floor.md). It ships if it shows more jams, and no [family](jam-families.md), nor the error of trips, nor a probe's CPU is worse beyond chance.

**It does not ship in 0.11.0,** which keeps the served estimator with the floor. It shows more jams and times trips better, but makes more false jams, is worse in some measure of 11 of the 29 families, and takes more CPU.

## The design

`experiments/jam_sums` has about 750 lines. It takes each driver's legs through `JamEstimator`, which only tools set.

1. Each car has a few numbers, such as the time lost over its last 50, 200 and 600 m. A gap along one road is a leg like any other.
2. Each segment has 34 sums over the cars that are on it or fell silent there, and 6 sums of what cars have done, each fading over 30, 150 and 900 s.
3. A network of 20,497 weights reads them over seven windows, and gives the segment's delay. It has no rule for tunnels, ramps, ranks, gaps or silent phones.
4. Three rules stand outside it. Two different drivers must have been held up within 250 m. A segment costs at most five times what the second of them has lost. The floor runs last.

Its state follows from the legs and their times alone, and lies in plain arrays, but for an index of the drivers.

`bench/jam_sums fit FOLDER porto.osm.pbf malta.osm.pbf monaco.osm.pbf` records five SUMO worlds of each, replays them at four shares of probes, adds 500 worlds of each family, and fits. With the recordings made, that takes under ten minutes.

## Choosing the fit

These are from seed 9001 of Porto, Malta and San Francisco, with 729 jams. The served estimator, with an earlier form of the floor, showed 92.7%, with 0.146% false jams and a mean error of trips of 173 s.

| Fit | Shown | False jams | Error of trips | Later answers that miss a blocked tunnel | Very sparse fixes shown |
|---|---|---|---|---|---|
| 200 worlds a family, 0.6 M questions, 6 epochs | 95.1% | 0.148% | 155 s | 40.5% | 0% |
| 500 worlds, 1.6 M questions, 10 epochs, and more weight on the families | 94.2% | 0.140% | 151 s | 5.4% | 3.8% |
| Twice the cost for a missed jam, more for a false one by parked cars, and a slow car keeps its direction across a gap (chosen) | 95.2% | 0.150% | 152 s | 3.5% | 62.5% |

The sparse fixes looked like too few examples, and were a bug: one fix does not tell which way a standing car faces, so its gaps were thrown away. Each row is one fit, so differences of a point may be chance.

## Held out

`bench/jam_sums compare FOLDER san-francisco.osm.pbf` used seeds 9002 to 9009, with 5% and 15% of cars sending, once the fit was chosen. Neither model was fitted on that city, but its seed 9001 had helped to choose this one.

| | 0.10.0 | Served, with the floor | Sums | Target |
|---|---|---|---|---|
| Shown within 120 s, of 2,391 jams | 90.1% | 90.4% | **94.9%** | 96% |
| In the worst of 16 runs | 83.8% | 84.5% | 88.4% | |
| False jams | 0.135% | 0.137% | **0.197%** | No more than served |
| At lights | 0.157% | 0.157% | 0.235% | |
| By parked cars | 0.24% | 0.24% | 0.43% | |
| At ranks | 3.6% | 4.0% | 3.1% | |
| Answers in a jam that show it | 85.4% | 85.5% | 91.9% | |
| Mean error of trips among dense incidents, with 413 s for no probes | 267 s | 266 s | 250 s | 351 s |
| Its worst run, as a share of that with no probes | 0.73 | 0.73 | 0.69 | 0.85 |
| Answers over twice the truth there, and in the worst run | 4.3%, 7.3% | 4.3%, 7.3% | 2.7%, 4.6% | 8% |
| Excess before a light, as the mean of the runs' medians | 0.8% | 0.8% | 4.2% | 10% |

Lowering the last bias by 0.35 afterwards gave 92.7% shown, and still 0.172% false jams. So at equal false jams it may be no better than the served one in this city.

[In the families](jam-families.md#the-rates) it is far better at tunnels, frozen gateways, shoulders, long waves, sparse fixes and phones that report only when they move. It was fitted on other seeds of those same families, and the served one was not, which flatters it.
It is worse beyond chance in overstated answers at kerb stops, a ramp's queue, a slow tunnel, a tunnel's garage and a rank under new owners. It misses more of a standstill beside a ramp, and of a jam under new owners. Its error at each kind of red light is 0.2 to 1.1 points higher.

In one profile of a replay of Porto, its functions took 1.9 times as long as those that it would replace. That is from one run on a busy machine. Taking logarithms from a float's bits had brought its share down from about 10.5% of that profile to 7.1%.
The real cabs were not tried.

## The decision

It shows 94.9% of jams for 90.4%, and 88.4% for 84.5% in the worst run, and its trips are no worse. But it has 0.197% of false jams for 0.145%, is worse in 11 families, and takes 1.9 times the CPU.
Its figures are from before the floor was rebuilt, and it was not run again. Both stay short of the target of 96%.

## What is left

- Its extra false jams may be a matter of the mix: San Francisco has lights at most junctions, and two thirds of its judged answers are at one. Fitting on a city of that kind is the first thing to try. It then needs another city to be judged on.
- It has no summary, so a new owner starts it empty. Its sums name nobody, but its cars and witnesses need the limits of `traffic/privacy.h`.
- The served estimator still runs beside it. That supplies the passages made in tunnels, keeps a ramp's cars out of the motorway's ordinary speed, and gives the floor its cars after a summary. The hold meter still tells whether a car has driven.
- It leaves what ordinary traffic has learned in a jam, which the served one forgets.
- It asks the model about every segment near two held drivers, so every red light costs CPU. A cheap first look, as the served one has, would cut that.
- The drawn tests of `tests/traffic` have not been run with it.

## The baseline for 0.11.1

The sums still build and score with the matcher and floor of 0.11.1, on their old weights. They are not served yet.
These runs are `kestrel_bench sums-score --seed 9`, with 5% and 15% of cars sending, on recordings of `bench/record_sumo --world short`. Porto has seed 9002, and Monaco 9002 and 9005.
Both estimators were fitted on other seeds of these two cities, so this is a baseline and no verdict. *Before* is the served estimator without the fixes to passers, second phones, tunnels and the bound.

| | Porto: before | Served | Sums | Monaco: before | Served | Sums |
|---|---|---|---|---|---|---|
| Shown within 120 s, of 191 and 30 jams | 91.6% | 91.6% | 91.6% | 86.7% | 86.7% | 93.3% |
| False jams | 0.052% | 0.052% | 0.087% | 0.092% | 0.092% | 0.066% |
| Mean error of trips | 151.8 s | 152.1 s | 132.4 s | 96.0 s | 96.0 s | 70.3 s |
| Answers over twice the truth | 8.7% | 8.7% | 6.0% | 7.7% | 7.7% | 1.7% |
| Time lost by the choice of driver | 80.6 s | 80.6 s | 62.8 s | 15.4 s | 15.4 s | 12.8 s |

So in this one world of Porto the sums show no more jams, though chance alone moves that share by two points. They time trips better in both cities.

These are from `kestrel_bench jam-families --worlds 100`. The sums were fitted on other seeds of these families, which flatters them. The served figures are from just before the last fix to second phones.

| | Served | Sums |
|---|---|---|
| Shown: `blocked-tunnel`, `slow-tunnel` | 7%, 22% | 99%, 100% |
| Shown: `long-waves`, `sparse-fixes`, `moved-100-200-m` | 84%, 81%, 28% | 100%, 100%, 78% |
| Overstated: `kerb-stops`, `tunnel-garage`, `new-owners-rank` | 0.3%, 0.1%, 3.2% | 1.2%, 1.7%, 4.5% |

## The steps to serving them

They now ship if at least 94% of jams show in time, most blocked tunnels do, false jams stay under 0.25%, and trips are no worse in SUMO or with the real cabs.
A probe's whole CPU may grow by a tenth, and the rules on fixes and old queues and the earlier cases must hold. None of these steps has been begun.

1. **Score what would be served.** `Options::jam_estimator` replaces the served delays. Add a mode that takes the greater of the two for each segment, before the floor. The two may miss different jams, and their false jams may add up, so this figure decides whether the rest is worth doing.
2. **Refit.** Record San Francisco for its lights, beside Porto and Monaco, and judge on a city that no fit or choice has seen. The weights have seen Malta too, so either drop it from the fit or use a fifth extract. This needs SUMO and PyTorch. Delete old examples first, as the matcher has changed.
3. **Take each leg once.** Check that a `Rewind`, a spare track and a replay give the sums no leg twice, and that old fixes raise no jam. Run `tests/traffic` with the combination, above all its tests of fixes' order, old queues and tunnels.
4. **Add a first look.** Ask the network only where the served estimator has no jam yet, and two cars have lost more than a red light or are overdue at a tunnel. Judge that by `bench/counts`. The whole replay of Porto took 2% to 4% longer with the sums, in one run each, but most of that time may be the scorer's.
5. **Give them to followers.** `JamEstimator` needs a `serialize` that the test of kept members covers, with the limits of `traffic/privacy.h`. The network must give the same bits on every node, or its verdicts must travel with the owner's steps as the served one's do.
6. **Give them a summary,** from feature level 4. Until then a new owner has only the served estimator for its first minutes, which `--lose-owners` scores.
7. **Move the code and weights into `src/traffic`,** and run the real cabs and the earlier cases.
