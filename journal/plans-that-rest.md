# Plans that come to rest

## The problem

In [the second run at 120 M](where-the-time-goes.md#what-stands-in-the-way), query nodes' holdings changed 10 to 36 times a minute, a hot region had 13 copies, and staging took 8 to 13 cores.
[Seven rules](copies-by-demand.md) gave and took copies, each by the members' loads of the last 3 s. Those loads are noisy, and follow from the plan itself, so nothing said that the rules would ever stop.
First copies were dealt by size alone. So a node's regions lay all over the map, and the roads around them were nearly all of its pages.

## The invariant

**Under a steady load the plan stops changing.** Two things give that.

1. **The demand stands still.** It is each region's load in a whole team, which does not depend on who holds it. It is averaged over a spell, revised after 1, 2, 4 and up to 64 s, and then frozen. A spell ends when a region's load is off by a quarter, and by a tenth of a member's threads.
2. **Every change lowers one cost,** which is a function of that demand and the plan alone. It is the sum of staging, second hops and crowding. Crowding is the square of how far members are above an easy load, once callers have levelled them as far as the copies allow.

A copy is made if it repays its staging twice, or up to 18 times while the average is young. It pays while it repays half.
One that does not is kept for ten minutes, or, if its region has cooled, for 50 times as long as it took to load. Those that failures need are as before: one in each team, and three in all.

Nodes report how many calls they pass on, and a hop counts [40 µs](second-hop.md). So callers that know the regions cause no copies for hops. At 120 M few others do either: a region of 4 M segments must save each member 2,000 hops a second.

A new team's members are dealt runs of ids, which are neighbours on the map. A node that joins later takes over the regions that leave the runs longest.

| Option | Verdict |
|---|---|
| Longer averages, or more hysteresis in each rule | Not built. A downtown needs help within 10 s, and rules that undo each other would only do so more slowly |
| The best plan for each demand, from nothing | Not built. A small change in demand would move many regions |
| Hops from an average over minutes | Not built. A second demand, for copies that seldom pay |
| **Local steps on one cost** | Chosen |

## Measured

`RestingPlan.StopsChangingUnderAnySteadyLoad` runs the real leader on 9 to 15 simulated nodes with 30 regions. Memory, loading time, callers and a skewed load are drawn at random, and a different load comes first. These are its seeds 1 to 24.

| | The old rules | One cost |
|---|---|---|
| Regions loaded in the two minutes after the load changes | 389 | 184 |
| In the next eleven minutes, as room comes free | 12 | 8 |
| Seeds with any change in the three minutes after that | 1 | None |
| Copies beyond three of each region, at the end | 372 | 196 |
| The busiest node over the mean, in the 17 clusters that are half busy or more: median; worst | 1.11; 1.36 | 1.11; 1.20 |
| Runs of ids on nine nodes that start one by one; after one's restart | 84; 69 | At most 12; 15 |

**So the old rules nearly rested in simulation too.** The platform's downtown moves every minute, and that run's rates and nodes changed often, so part of its changes were due. In [the third run](where-the-time-goes.md#the-third-run), with a downtown that moved, nine nodes made 5 changes a minute and dropped nothing in 340 s. No steady load was run on real nodes.

## Wrong guesses

- **Each copy was judged alone.** Where six of eight would do, none paid, and all went after ten minutes. Now each is judged without those that have been found not to pay.
- **The first second's average was trusted.** Its noise gave copies of ordinary regions in a cluster that was a fifth busy.
- **Callers were taken to level perfectly.** Those that spread calls evenly put a fixed share on each holder. Without that in the cost, the busiest node had up to 1.54 of the mean.
- The easy load and the weight of crowding were 0.3 and 10, then 0.25 and 10, and 0.28 and 20. Each failed a test of evenness or of needless copies. They are now 0.26 and 20, so they are fitted to those tests.

## Why the period did not grow

The leader rested 13 times in the 25 minutes of that run that were kept, and its log did not say why not more often. It now gives the reason, once a minute for each.
In the third run it named regions that were changing owners, after each of which no rest follows for 20 s, and searches for orders that took over a second. Both come from traffic machines that are nearly full. Neither has been mended.
