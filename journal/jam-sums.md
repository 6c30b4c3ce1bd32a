# Jams from sums

**The sums are not served.** The first design is in `experiments/jam_sums`. [A second](#the-second-design), which keeps no state, is `experiments/young_jams.patch`, and [failed one condition](#why-it-is-not-served).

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

The sums still build and score with the matcher and floor of 0.11.1, on their old weights. They were not served yet.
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

## The second design

They were to ship if, on a city that nothing was fitted on, at least 94% of jams show in time and false jams stay under 0.25%. Most blocked tunnels had to show, and trips had to be no worse in SUMO or with real cabs.
A probe's whole CPU could grow by a tenth, and the rules on fixes and old queues and the earlier cases had to hold.

### Which jams were late

The first design kept numbers for every car and every driven segment. Traffic nodes have no room for that, and it would have needed a summary, a copy for followers, and its own rules for repeated and overtaken fixes.
So the first question was whether the late jams lack evidence, or only a verdict. A model that always gives its largest answer shows how many could be reached from the spells, gates and floor's cars that an owner already has.

| Jams shown in time, by the answers of every 10 s | Porto, of 1,426 | San Francisco, of 2,133 |
|---|---|---|
| With no sums | 90.9% | 89.5% |
| At most, where two drivers within 250 m have lost 15 and 8 s | 97.9% | 98.2% |
| Or 40 and 15 s | 97.9% | 98.1% |
| Or only where under 120 s already show within 80 m | 97.8% | 97.9% |
| Or only where one has moved up, or has lost over 105 s | 97.3% | 97.7% |
| Or only where at most 15% of the cars were passed | 97.3% | 97.0% |
| With all of those four | 96.6% | 96.3% |

So over three quarters of the late jams already had two held drivers in the owner's state. `Jams` does not survey them, or bounds its guess by what they have lost so far. No new evidence was needed.

### The design

`src/traffic/estimate/sums` runs after the floor, and only raises delays.

1. **A first look** takes the segments on which a car is or was held up, and applies the four rules of that table. It also leaves out a road with over three cars held within 80 m, a place with no feed, and any car whose last fix may be old.
2. **Forty sums** for each segment are made from its spells, its gate, the floor's cars and the delay that it has so far. They are pooled over seven windows, as in the first design.
3. **A network** of 10,593 weights gives the delay, up to 120 s and five times what the second driver has lost. It skips inputs of 0, and uses no exponential, so that it gives the same bits everywhere.
4. The answer is rounded to about a fifth, as each new speed makes work for the query nodes.

It keeps nothing from one round to the next. So there is no new format or protocol, a follower computes the same speeds, a summary has all that it needs, and it takes no memory between rounds.

Tunnels needed no model. [One more proof](bugs/traffic-jam-between-sparse-fixes-unseen.md#in-two-minutes) in `Tunnels` shows most blockages in time.

### What was tried

The first fits were on Porto and San Francisco, and were judged on their seed 13 by the answers of every 10 s, which shows about half a point fewer than the scorer does. Without sums, they showed 88.3% and 88.4%.

| Step | San Francisco: shown, false | Porto: shown, false | Drawn tests that fail, of 396 |
|---|---|---|---|
| Only the rule of two drivers | 96.3%, 0.148% | 94.5%, 0.116% | 18 |
| With the rules on moving up, passed cars and shown jams, and no family's answer may exceed its worst true one outside a jam | 95.4%, 0.150% | 93.2%, 0.120% | 3 |
| With the floor's passed cars, a line of three for cars that only stand, and a least delay | 94.5 to 95.0%, 0.154 to 0.161% | 93.2 to 93.7%, 0.114 to 0.123% | 2, in the one fit tried |
| No family's answer may exceed its worst true one in a jam either (undone) | 94.7 to 95.3%, 0.165% | 92.7 to 93.2%, 0.12% | 2 or 3 |

The 18 were red lights, kerbs and ranks, so the rules cost a point and a half and stay. The last failures were a steadily slow road and a drop-off, which no family had. `slow-road` and `drop-off` were added for them.

**The first verdict on Malta failed,** with 93.8% shown and 0.280% false jams, on seeds 9002 to 9006. Most of the new false jams were at ranks.

| Change, on those same seeds | Shown, of 1,000 | False jams |
|---|---|---|
| No sums | 91.8% | 0.210% |
| The first verdict | 93.8% | 0.280% |
| The kerb is on the side that cars keep to. The model had learned that ranks are on the right | 93.8% | 0.266% |
| A cost for any rise | 93.7% | 0.253% |
| Dense lines are left to `Jams`, Monaco joins the fit, and a family's answer is free again in a jam (chosen) | 94.2% | 0.244% |

Opening any one rule of the first look gained at most 0.1 points there. Opening all of them gained 0.6, for 0.04 points more false jams.
The last row is one of five fits with different costs. Two of them failed `Queues.CarsThatParkInNoOrderAreNoStandstill`, so a new fit must be run against `traffic_test`.

### The verdict

`bench/jam_sums fit FOLDER san-francisco.osm.pbf porto.osm.pbf monaco.osm.pbf` makes the weights. Nothing was fitted on Malta, but its first five seeds helped to choose the rules and the fit.
So four more were recorded, and scored once, by `bench/jam_sums compare FOLDER malta.osm.pbf`. Both columns have the new proof for tunnels.

| Malta, with 5% and 15% of cars sending | Seeds 9007 to 9010: without | With | Seeds 9002 to 9006: without | With | Condition |
|---|---|---|---|---|---|
| Shown within 120 s, of 902 and 1,000 | 94.2% | **95.8%** | 91.8% | **94.2%** | 94% |
| In the worst run | 89.7% | 91.5% | 81.0% | | |
| False jams | 0.219% | **0.245%** | 0.210% | **0.244%** | 0.25% |
| At lights | 0.42% | 1.65% | 0.16% | 0.50% | |
| At ranks | 15.5% | 16.0% | 11.6% | 12.8% | |
| By lying phones | 0.25% | 0.31% | 1.15% | 1.22% | |
| Answers in a jam that show it | 88.4% | 90.4% | 86.1% | 88.3% | |
| Mean error of trips | 156.6 s | **156.5 s** | 159.8 s | **159.4 s** | No worse |
| Answers over twice the truth | 5.7% | 6.0% | 6.1% | 6.3% | |
| Time lost by the choice of driver | 64.4 s | 61.7 s | 72.3 s | 70.4 s | |

The new seeds happen to be easy, and would have met 94% with no sums. Over all nine, the sums show 95.0% for 93.0%, so they remove 28% of the late jams. Both margins are thin, and the aim of 96% is not met.

| Other condition | Without | With |
|---|---|---|
| Blocked tunnels shown in time, of 300 worlds from seed 2,000,000, with 6% in 0.11.0 | 77% | 77% |
| San Francisco's cabs, 7,196 fares in two days: median error, mean error | 14.63%, 112.0 s | 14.59%, 111.6 s |
| Porto's taxis with `--fold 86400`, 12 seeds: median error | 17.5% | 17.6%, ±0.1 |
| The same with `--fold 3600` | 22.2% | 22.4%, ±0.2 |
| Instructions for a probe, by `bench/counts` | 11,310, the budget | 12,103, which is 7.0% more |

That count is of a fleet's first minute. In one profile of Malta among incidents, with 15% of cars sending, the sums took 6% of the samples of matching and estimating. Followers spend as much.
Within a round they need about 32 bytes for each mark of a spell, 220 for each segment near held cars and 320 for each question. That is by the sizes of their records, and was not measured on a node.

The real trips compare the programs before and after both changes. Porto's differences are within chance, though both lean the wrong way.
In the families, `long-waves` shows 86.6% for 78.5%, and `poor-gps-jam`, `sparse-fixes` and `moved-10-50-m` gain about two points. No family's overstated answers or error rose by more than 0.1 points.
Every drawn test of `tests/traffic` passes unchanged, though those tests did shape the rules.

### A flowing road, found after the verdict

The model was fitted on SUMO and the families alone. In Kestrel's own simulator, whose fleet is far denser, it raised many short segments before lights, and `kestrel score` missed a target that it had met.
So the first look now leaves out a segment whose fading count of passers over 90 s is above 1. The weights were not fitted again, and the tables above are from before this rule.

| Porto, by `kestrel score` | Before the sums | With them | With the rule (chosen) | With a limit of 0.4 |
|---|---|---|---|---|
| False jams where cars stand or crawl, with a target of 0.5% | 0.09% | 0.55% | 0.26% | 0.16% |
| False jams on other roads, which miss that target in any case | 1.20% | 1.38% | 1.32% | 1.27% |
| Median error of trips | 3.13% | 3.41% | 3.18% | 3.14% |
| Median error of times to a pickup | 3.86% | 4.20% | 4.04% | 3.98% |
| Excess of trips that end before a light | 0.3% | 7.8% | 2.2% | 1.2% |
| Median time until a jam shows | 24 s | 18 s | 18 s | 18 s |
| Shown in three recordings of SUMO's Malta, of 656 | 91.9% | 93.6% | 93.6% | 93.3% |

With the rule, seeds 9007 to 9010 of Malta show **95.7%** of jams, with **0.243%** of false ones and a mean error of trips of **156.4 s**. Seeds 9002, 9003 and 9005 lose one jam in all, and the other two were not run again.
The share of false jams depends on the mix of worlds. Those seven recordings together have 0.254%, for 0.231% with no sums.

**Trips are still a little worse in that simulator,** and many marginal jams remain. This is `kestrel_bench takeovers` on Porto at a density of 0.2, with seeds 9101 to 9103, 30 s after the change of owner.

| | No sums | With them | With the rule |
|---|---|---|---|
| Segments marked as jammed | 5,093 | 10,698 | 9,610 |
| Those that are truly in a planted jam | 2,671 | 2,875 | 2,848 |
| Segments that are twice too slow, and by 10 s | 1,360 | 4,916 | 4,273 |
| Error of trips | 14.25% | 14.51% | 14.37% |
| Jammed segments that a summary loses, and invents | 10.7%, 14.2% | 18.9%, 19.8% | 18.0%, 19.1% |
| Planted ones that it loses | 70 | 77 | 77 |

### Why it is not served

It was merged, and taken out again twenty minutes later. One condition was that trips be no worse, simulated or real. In Kestrel's own simulator, whose fleet is as dense as the brief's, the median error of times to a pickup rose from 3.86% to 4.04%.
There it also tripled the segments that are twice too slow, for 7% more of the truly jammed ones, and a takeover lost and invented far more jams. Malta had helped to choose its rules, so it was not wholly unseen, and both margins there were thin.
Against that stand two points of jams shown in time. It also takes 7% more of a probe's instructions on machines whose cores limit every recovery. The proof for tunnels does not depend on it, and is served.

### What is left

- The next fit should have Kestrel's own simulator among its examples, and a larger least rise is worth trying. What the new marks cost query nodes in staging was not measured.
- In Malta, 40 of the 44 jams that no answer of the model could show had no question at all in their two minutes.
- A raised delay is not held, so it can come and go until `Jams` has found the jam, and it goes when its place loses its feed.
- The first design did better where phones report only after moving, or seldom, and under frozen gateways, because it could also lower a delay and read silent cars. None of that is served.
