# Closing a city's main roads kept its owner planning for minutes

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** On a metro of 1 M segments, closing the secondary and larger roads was not in effect after 130 s, and the
region's traffic stood still meanwhile.

**Cause.** For every shut-in town, and for every open road that its closed roads led to, the planner searched from all of the
town's ways in again.

**Fix.** The planner was rewritten around one search for strong components that remembers its verdicts (`map/connectivity/reach.h`), so it
takes a few passes over a region. A town has at most 64 candidate exits, the searches from its ways in are shared among them,
and both finding and judging towns have a budget of steps. The closure is now in effect after 6 s.

On a generated map of 2 M segments, the slowest region's plan took this much CPU on a busy machine: 1.0 s with the main roads
closed, 2.2 s with a random quarter or with everything closed, and 4.5 s with one direction of the tertiary and larger roads.

**Test.** `Limits.ClosingACitysMainRoadsTakesAFewPasses`. The `Reference` tests compare every region's plan with a whole-map
planner that shares no code with it. They agreed on 2,000 seeds of each kind of map, and on Porto and Malta under eight sets of
closures each.

**Cost.** A town whose exits cannot be judged within the budget is not let out. While a town is shut in, each seal of its region
spends up to 0.3 s on it. Ways out are sought among 1 M stuck segments beyond a region, so two regions can disagree deep inside
a larger closure than that.
