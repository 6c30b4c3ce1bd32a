# Importing roads: rules that depend on how a car came

Searches run on directed segments with a list of turns each. Restrictions via a node fit that as they are. Two kinds of
rule do not, because they depend on more than the last segment: restrictions via ways, and roads that may be used only
to start or end a trip.

## Service and destination-only roads

| Option | Verdict |
|---|---|
| Treat them as slow roads | Built; it is the import without its last step. On Porto 1.8% of trips under 15 minutes cut through one, and on Malta 1.1% |
| A penalty on entering | Not built. Kestrel has one metric, the time, so the penalty would show in the answer for every pickup in a car park |
| A second metric beside the time | Not built. It would double the cost matrices and their customization |
| Copy every such segment: one for leaving, one for arriving | Counted: 11,793 copies on Porto (8.0% more segments) and 8,203 on Malta (15.1%) |
| Copy only zones that have two gates on one network | **Chosen**: 7,001 copies on Porto (4.8% more) and 3,238 on Malta (6.0%) |

Banning through traffic outright would cut off streets that lie behind a service road. So the import finds the strong
components of the public roads alone, and bans only the passage from a component back into the same one. For such a
passage a public path exists, so nothing becomes unreachable. A seeded test checks that, and none of 11 million sampled
trips on the two maps (200 random sources each, all targets within 15 minutes) was lost.

**What failed.** The first version let a car leave a zone into a public dead end behind it, turn round, and come back as
if it had started there, which reopened the shortcut. A drawn test found it. Public components under 1,000 segments now
count as part of the zone, at the price of 654 more copies on Porto.

**What remains.** On Porto 0.86% of those trips became more than a minute longer, the worst by 19 minutes; on Malta
0.05%. Porto's worst cases pass over ten ways tagged plainly `highway=service`, and the tags do not say whether those
are real through roads.

**Tried: opening the service roads that save a long way round** (`experiments/through_roads.patch`). From every gate it
searches through the zone and round it, and makes a passage public where that saves more than a limit. Destination-only
roads stay closed. Passages opened:

| Saves over | Porto | Malta | Generated, 2 M | Generated, 20 M |
|---|---|---|---|---|
| 2 minutes | 121 | 34 | 6,865 | |
| 3 minutes | 65 | 17 | 2,054 | |
| 5 minutes | 26 | 7 | 273 | |
| 10 minutes | 11 | | 0 | 2 |
| 15 minutes | 2 | | 0 | |

It is not shipped, because even a limit of 10 minutes changes a generated map, and all benchmarks are compared on those.
Names cannot tell the two apart: generated service roads have none, and nor do 23 of Porto's worst 26 passages.
The harm is real but local, as all 11 over ten minutes seem by their ids to be one group of ways (OSM way 293433676 and
its neighbours). The way forward is to open only ways with no `service=*` tag, and to have the generator tag its own.

**A consequence.** A zone's originals can only be left and its copies only entered, so neither is in the main strong
component. Code that looks for islands has to take an original and its copies together.

## Restrictions via ways

One private chain of copies for each restriction is simple, but wrong where two overlap: a car on one chain escapes the
other. The copies are therefore the states of an Aho-Corasick automaton over the restrictions' paths. A seeded test
compares it with a substring search on 25 overlapping bans in a town of 12 junctions.

Malta has 127 restrictions that cannot be driven, against 51 that can, which looked like a bug. Sorted by how their ways
meet the via, nearly all enter or leave it against a one-way street, and so ban nothing new.

## Signals and turn costs

A signal's delay is in the turn cost and not in the free-flow speed: 4 s on a 10 m segment would make it 7 km/h, which
no longer says what kind of road it is. The costs of signals and turns are estimates, and were not fitted to trips.

## The side of the road

A table of countries needs their borders, and `driving_side` is tagged on countries, which a city extract may lack.
Roundabouts are one-way, so their direction tells. That gives left for Malta, and right for Porto and Monaco.

## Memory

The file is read twice, ways first, so that only roads' nodes are kept, in one sorted array. Peak memory is about 145
bytes a segment at both 20 and 60 million. Of 17 s at 20 million segments on 8 threads, reading and cutting ways took
9.5 s, turns 1.7 s, and zones and renumbering 5.6 s. Decoding, sorting and turns run in parallel; the rest does not.
