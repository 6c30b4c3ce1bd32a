# Copies by demand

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

Labels take twice what they do on separate metros, as cuts and borders are wider. By the savings that `query/label_keeper.h` assumes, they spare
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
