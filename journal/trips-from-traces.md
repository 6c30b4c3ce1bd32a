# Matching whole traces

## The problem

Fares rest on the length of a finished trip. The traffic role's matcher decides each fix at once, finds a car anew when in doubt, and keeps no path.
`Match` runs the same search more widely and keeps where each hypothesis came from. Turning in the road, a stray fix and a jump are hypotheses with a
cost, so later fixes decide between them.

## Simulated trips

A trip is *fair* if its length is within 2% or 50 m. `kestrel_bench traces` drives two fastest routes end to end, with 4 to 15 m of error that persists for 30 s. A
fifth of the trips each have no trouble, a stop of 2 to 10 minutes, a turn in the road, outliers of 50 to 300 m in one fix of 40, or 45 to 120 s without fixes.
Fixes have only a place and a time. Both matchers were tuned on Porto, seed 1, and these are 1,000 trips of seed 77.

| Fair, % | Every 4 s | 15 s | 30 s |
|---|---|---|---|
| Porto | 96.1 | 91.2 | 82.8 |
| Porto, Valhalla | 72.3 | 68.3 | 66.2 |
| Malta | 95.7 | 89.4 | 79.9 |
| Malta, Valhalla | 70.3 | 68.6 | 66.0 |
| San Francisco | 97.9 | 89.0 | 80.5 |
| Porto, with headings, speeds and accuracies | 99.0 | 92.2 | 86.4 |

Valhalla ran through `bench/valhalla.cjs`. Of 26 settings three were kept, and each figure is the best of those. It fails most trips with outliers, and nearly none without
trouble. The trips are routes on Kestrel's own graph, which favours Kestrel a little. At 1 s 96.8% are fair, and at 60 s 62.9%.

The confidence adds up doubts about each step's length. Of Porto's trips with 0.8 or more, 97%, 92% and 86% are fair, and of the others 83%, 69% and 66%. It is a rough guide.

| Step | Fair at 4 s, seed 1 |
|---|---|
| Strays only as hypotheses, and no jumps until the search is lost | 89.8 |
| Jumps as hypotheses, and a search that offers the road beyond a hairpin | 90.6 |
| Spikes taken out first | 96.6 |

All hypotheses share one estimate of speed, and one outlier spoiled that for several fixes. At a fix a second, only 62% of trips with a stop were fair, as
the drift walked the car about. Fixes are now thinned to 3.5 s, and the others are marked along the path. The traffic role's loose forecast and a wider beam gained nothing here.

## Real traces, and roads that the map lacks

Of 989 taxi trips in Porto (ECML/PKDD 2015, a fix every 15 s), a tenth use a way that the extract does not have. The commonest is a motorway ramp that ends in
nothing. Joining those by road means a detour that nobody drove.

| | In one piece | Over 10% and 300 m longer than the line through their fixes | µs a fix |
|---|---|---|---|
| A detour of up to 300 m, and else a straight jump | 89.5% | 0.7% | 17 |
| Of up to 5 km: `keepToRoads` | 99.6% | 8.7% | 15 |

A fare must not include that detour, so the first is the default. OSRM's format has no jumps, and its callers expect one matching, so `/match` uses the second. With
no timestamps it gives 97.8% in one piece. The limits of the search were set on these same traces. Much of the time goes to trying to mend jumps.

20,000 random places took 10 s, so a call may queue only 8 million pieces.

## Leaps

Since 0.11.0 [the search weighs these faults itself](explaining-traces.md), and the rules of this section are gone.

Runs of [strays](bugs/fare-two-stray-fixes-are-billed.md) and of [frozen places](bugs/fare-frozen-position-is-no-gap.md) are taken out before the search, as spikes are.
These rules and those for [sparse ends](bugs/fare-fixes-near-roads-are-not-found.md) and [slow rides](bugs/fare-slow-ride-comes-out-short.md) were compared with the code before them.
Real traces have no true length, so the yardstick for San Francisco is 1.12 times the line through the fixes. The limits were set on Porto and on one in 25 of those fares.

| Traces | Changed by over 2% and 50 m |
|---|---|
| Porto, 989 | 13. Those that were looked at have strays of their own |
| The same with no times | 45, all towards the length with times |
| San Francisco's first 120,000 fares: the 113,285 with no step over 40 m/s | 1,359 towards the yardstick and 95 away, nine of them by over 500 m. 76 are `not_found`, down from 291 |
| The other 6,715, where it means little | 187 towards it and 68 away |

The fair share of simulated trips moved by -0.1 to +0.2 points, on three maps at five intervals.
