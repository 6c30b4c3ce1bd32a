# Copies by demand

Its rules for further copies within a team have since been [replaced](plans-that-rest.md).

## The problem

Query nodes formed [as many teams as they had room for](teams.md), and every team stages the whole map. So staging grew with the
map times the nodes: 18 nodes of 16 GiB would hold a continent of 120 M segments six times. The aim was under 2 cores of staging in
all. **It is missed:** there are now 3.3 to 4.1 copies on any number of nodes, but three already take about 5 cores.

## What a copy costs

One node held a continent of 12 M segments, with a tenth of that load's probes and a thirtieth of its calls. Staging took 0.16 and 0.18 cores in two
runs on a shared Zen 5, or about 70 ns a segment. Three copies of 30 M segments took 1.4 to 1.9 cores with AVX2, or 80 to 105 ns.

| Part, by the profile | ns a segment | Cores for three copies of 120 M, derived |
|---|---|---|
| Decoding speeds and customizing | 18 | 1.3 |
| Block labels | 50 | 3.6 |

Labels take twice what they do on separate metros, as cuts and borders are wider. By the savings that `query/staging/label_keeper.h` assumes, they spare
calls about twice their cost at this load. Leaving them out would meet the aim and use more cores, so they stay. Making them cheaper is what is left.

## Options

| Option | Outcome |
|---|---|
| As many teams as fit ([patch](../experiments/most_teams.patch)) | Best while calls are many for the map's size. Otherwise most of it is staging |
| [Regions spread by load](../experiments/spread_regions.patch), with no teams | [Lost](teams.md#options): calls cost 1.5 to 1.7 times as much |
| Teams that lack their quiet regions | Not built. Callers could no longer count on their home, and nothing would balance those regions |
| Sending a quiet region's calls to one zone, so that only one copy has labels | Not built. Those calls would cross zones all day |
| **As many teams as calls repay** | Chosen. Callers are unchanged, and a large team already copies its busy regions |

A further team costs one copy's staging, and saves a third of the cost of one node's calls. Both are linear, so there are either as many
teams as fit, or few: one in each zone, or as many as one core can stage. Teams split within seconds of a load that repays it. They merge after ten
minutes below half of that, and the spare copies go ten minutes later.

## Measured

Nine real nodes served a continent of 3 M segments in 12 regions, with a fortieth of that load. Teams of three were forced by `--max-segments`. The figures are
the query nodes' cores in each run of `bench/many_nodes`. The nodes shared six overloaded cores, on which teams of three failed calls in all runs but one.

| Calls | Teams of one: 9 copies | Teams of three: 3.6 to 4.2 copies |
|---|---|---|
| The library | 1.27, 1.23 | 2.11, 1.48, 2.29, 1.45 |
| 90 gRPC clients | 1.66, 1.62 | 2.29, 2.79 |

So teams of one win wherever they fit and are busy, and the rule chooses them there. Such small regions overstate the calls that cross them.

The continent's own choice is between teams of three and of six. On 18 nodes and the same small map, two runs each took 2.28 and 2.36 cores with 6 copies, and
2.70 and 2.67 with 3. No call failed. So **more teams won there too.** The rule keeps them at that size, and takes fewer at 120 M, where by the sums the smaller teams would
save about 2 cores and cost 5. That was not measured, and if as many calls crossed regions there, the rule would be wrong.

`tests/cluster/copies_test.cc` runs the real leader on simulated nodes of 4 threads and 16 GiB. Calls keep 15 threads busy, and 30% of them move to another
region each minute. The table has the most copies of the average region, on the first seed. Four more seeds gave up to 4.1.

| Query nodes | 9 | 12 | 18 | 36 |
|---|---|---|---|---|
| Teams that fit, before any copy for load | 3 | 3 | 6 | 12 |
| One team in each zone | 3.3 | 4.4 | 6.1 | 12.9 |
| Also, only as many members help as are needed, and a quiet team's copies can cool | 3.3 | 4.4 | 6.0 | 4.5 |
| Also, help that is on its way counts | 3.3 | 4.4 | 3.8 | 3.4 |
| Also, a team under half busy may be a fifth uneven | 3.3 | 4.0 | 3.8 | 3.4 |
| The busiest node then, 10 s after a move | 54% | 39% | 29% | 28% |

I had expected fewer teams to be enough. But every member below the mean took a copy at each step, and the smoothed loads
asked for several steps. Limiting the copies in busy teams too left a member at 1.4 times the mean, so there all still help.

## A lost zone

Two faults were found by reading. The two zones that were left at once made a third copy of every region, which means laying out the whole map at the
peak. They now wait until under a tenth of their threads are busy. And a node whose labels no longer quite fitted beside one more region dropped all of them,
which doubles the cost of its calls. It now gives up the least rewarding with the next snapshot.

## Nodes that load slowly

In [the first whole run](continent-load.md#the-first-whole-run) every node was nearly full. The simulated nodes above load any region in a second.
`tests/cluster/slow_loading_test.cc` gives them 12 s for each, in turn, and with that the planner filled larger clusters too. Three copies are 90 regions in all, and a node has room for ten.

| Simulated, on 24 nodes unless marked; the first seed | Before | After |
|---|---|---|
| Nodes start 0.3 s apart: regions in all, and on the fullest | 124, 8 | 90, 4 |
| The same on 36 nodes | 185, 9 | 90, 3 |
| A zone restarts node by node, under load | 170, 10 | 90, 4 |
| Nodes are 55% busy, and the downtown goes round four regions: the fullest | 10 | At most 7 |
| The busiest node, 1 s after the downtown has come back, at worst | 175% | Under 95% |
| Regions loaded in those 15 minutes | 584 | 369 |

| Cause | Now |
|---|---|
| A holder that did not serve within 10 s was stuck, so its region went to a teammate, which was no quicker | It has 10 µs more for each segment of its node |
| The first nodes were given all that fitted, and loaded it before they handed any over | A load that has become needless ends at once. A node takes regions over until it has loaded one |
| One node of a third zone made the other two zones load third copies | Those wait for a lull |
| A zone that was cut off took itself for the cluster, which needs three copies | A leader with no majority adds no teams or spare copies |
| Copies for load took the labels' memory, and so could teams that split in an overload | Both stop at 70% of `--max-segments`, where the team can spare the rest |
| A downtown lost its copies a minute after it cooled | It keeps enough for its peak, until they have been unpaid for ten minutes |
| Noise gave members copies of quiet regions | None is given where callers can already level the two |

The last two rules are only for teams with room. In teams that are short of memory, the last left a member at half the mean load.
Dropping copies in the order of their peaks left one there at 1.45 times the mean.

**A downtown's first visit still sheds calls** for as long as loading takes. Copies ahead of demand would need to be told where it will be.

24 real nodes, started 0.3 s apart on 3 M segments in 31 regions, took 32 regions in each zone, and all had the hot one within 20 s. They shared four overloaded cores, so their times say nothing.

## Whether labels could be cheaper, or fewer

One run each, on a shared Zen 5. On the continent of 30 M a snapshot's labels take 48 to 59 bytes a segment, and 23 to 45 ns even when no weight has changed.
On that of 12 M they took 63 ns from nothing, and cut a matching search from 96 to 36 µs, a trip from 31 to 8 and a route from 63 to 31.
Both cost and savings are about twice what `LabelKeeper` assumes, so its threshold stays.

By that threshold an ordinary region gets labels from about 45% of the continent's calls. So the first whole run, at 30%, would have had few with any memory.
Each copy of the downtown labels its whole region, so at the full load staging should take 5 to 8 cores. Nothing was found to cut that.

A region got no labels if their upper bound passed 215 bytes a segment. With 300 entries it is up to 145, and it grows with the entries. So the limit is now 300.

## A node with no calls, and a new one

Three runs of each release in turn, on four cores of a machine with a load average of 40 to 90. **All three aims are missed.**

| | 0.8.0 | Now | Aim |
|---|---|---|---|
| 2 M segments, 200,000 drivers, no calls: cores | 0.026, 0.034, 0.037 | 0.036, 0.037, 0.040 | Half |
| kB received a second | 181, 183, 183 | 69, 63, 63 | A quarter |
| 20 M segments, with the map on its disk: seconds until a new node is ready | 12.7, 22.9, 11.3 | 15.9, 20.7, 19.7 | 10 |
| Its CPU seconds | 16, 22, 16 | 16, 21, 21 | |

The aims are for 60 M segments, which was not run. At 2 M, half of the CPU is heartbeats and timers. The rest is customizing, where no function has over a sixth, so nothing was tried.

## Twelve nodes that are nearly full

On the whole continent, at 25% to 30% of the calls, such nodes fetched 8 MB/s each. Their labels came and went, and they served traffic of up to 38 s.

- **Regions moved, most likely.** A full team looked for an even plan by handing regions round. Twelve simulated nodes made 84 moves in eight minutes, which is about that rate. Where a load has taken over 5 s, such a team now acts only for a member that is 85% busy, and made 12 at most.
  A holder that lags has four times its loading time to recover. Three real nodes with no room for moves grew by 1 MB in 100 s.
- **Lateness fed itself.** A region's gain counted all calls since the last staging, so a late node took on more labels. Gains now count by the period, and labels start at a gain of 1.75, not 1.25: from about 60% of the continent's calls.
  Staging that takes over 1.25 s gets every thread, and after 2.5 s a snapshot goes without the labels that it lacks. Only unit tests show this.
