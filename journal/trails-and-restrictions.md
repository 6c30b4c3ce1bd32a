# Keeping a car's place in a restriction via ways

## The problem

The state of such a restriction lives in [copies of its via ways](import.md#restrictions-via-ways), but trails and waypoints used originals. A trail's copy was recovered by a
second match, with other tidying and another search. A waypoint lost it altogether, and so did a start within a restriction that has hours.

The invariant is now that the driven path and the route are lawful together, and that no other driver is bound.

## What changed

All but the last wait for version 6 of placing.

- **A trail is tidied once,** in `client::fixes_of`. That is where speeds that are all 0 become none. Before, only the second match did so, and 604 of 950 such drivers were placed over 20 m off.
- **Each hypothesis carries its copy.** A piece has a flag if a turn at its end enters a restriction, so other turns cost one test. The filter's state is a `Trace` and twelve segment ids, and it takes one fix at a time.
- **A waypoint has one halt for each copy** that a car can arrive on. The car may turn round once. Turning round twice would shake off the restriction.
- **A one-way via way with no other way in** gets the timed bans that all its copies have. That needs the map to be built again.

## Numbers

`PlacingAmongBans` checks routes against the lists of OSM ways, in random towns with 60 bans each. No route by way of stops was unlawful in 60 towns, and version 5 has some in each.
With exact trails, none was in 150 towns. One was at first, but that test's driver had broken a ban already, as its first street had only one way in. Each now has a lawful past.

On San Francisco's map, 39,000 simulated trails ended on a via way, after a random lawful walk. They had a fix every 4 s and 0, 5 or 10 m of error, and half had headings and speeds.
9,000 of them had just made a U-turn.

| Trails | Restriction missed | Bound wrongly | After a U-turn: missed | Bound wrongly |
|---|---|---|---|---|
| Version 5 | 72 | 42 | 28 | 21 |
| Version 6 | 23 | 47 | 14 | 22 |

So [the U-turn in a divided junction](bugs/ride-u-turn-is-bound-wrongly.md) is an error of the estimate: its links are as short as GPS errs. A wrong binding costs a lawful detour, and a miss a banned turn.
Version 5 gave the same checksum over all these trails before and after its code was moved to `fifth_rule.cc`.

## What failed

- **Only the seven to ten fixes that place a driver.** Wrong bindings rose from 20 to 81, as so few fixes do not show the way through a junction. On a via way the same filter therefore runs again over all fixes.
- **Taking the place from that second run too.** Up to 6% more drivers were put on another road, as close fixes share their error.
- **Freeing a car at a waypoint whose copy had no way on.** It could still turn round, so that lifted bans for no reason.
- **Two strays in a row** make the filter start anew, which loses the copy. A last run that may not start anew finds it.
