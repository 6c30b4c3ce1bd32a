# The first stage of 0.11.0

[The gate](gate.md) says how each known fault is settled. This file has the targets, what the tests of the whole found, and what comes next.
The figures are mostly single runs, on 32 cores at a load of 30 to 130. No gain was timed in turn with 0.10.0 on idle cores.

## Targets

| Part | Met | Missed |
|---|---|---|
| The build | 29 CPU minutes for 70 | |
| The store | Anchors and eras. 918 further seeds of restored volumes pass | The ledger has had about 400 seeds, not thousands, and [two fail](bugs/ledger-seeds-205-and-339.md). Seed 93000 of the promises ran only in part: A2 held, and L3 and L7 still break. Votes that outlast a restart are not begun |
| One time | No stored date is shifted | The code grew by 346 lines. Sources, declared backfills and followers are not begun |
| Jams | The floor, both bugs of tunnels, and 29 families of worlds | The new estimator shows 94.9% for a target of 96%, with more false jams and 1.9 times the CPU, so it is not served. The served one shows 90.4%. The floor [has gaps](bugs/floor-misses-plain-jams.md), and a probe takes 6% more instructions |
| The week | Its four scenes' errors fell from 7-20% to under 3%, on the seeds that it was tuned on | The code grew by 1,276 lines. A lesson in a region of 5 M segments takes 12 CPU seconds on the seal's path, where it took 1 |
| `Navigate` | 0.6 wrong calls in 10,000 with `progress`. Routes outlast a map update | Lone fixes are 1% worse in two scenes |
| `Match` | Each fault of the design leaves at most 2% of real fares over 500 m off | In simulated trips, freezes and long runs of strays leave 4% to 11%. Of faultless trips 2% to 3% list a gap, for 0.4%. It takes more CPU at a fix every 4 s, and weighs no rival roads within one chain |
| The door | No overload of matching calls stops a node. gRPC gets 90% or more at twice the capacity | HTTP/1.1 pools get 61% to 69% at five times, for 75%. One HAProxy runs out of CPU. Five of 16 stalls took over 2 s. Named callers are not begun |

## What the whole showed

Each part had passed its own tests. The first run of all tests together failed nine, and the sanitizers' build did not compile.

| Failure | Cause |
|---|---|
| The chart's balancer never became ready | It waited for a server in HAProxy's new backend that holds only a table |
| `AgesOnSeeds/9` | An old jam kept a vendor out for good |
| A new owner's evidence differed | The week counted drivers otherwise after a takeover |
| An id from before `init` | The test's note named no era. With one it passes. Without, as from a node of 0.10.0, the new store now stops, which the changelog says |
| A route that forgets a restriction | Such a route is now right, so the test takes it from an old snapshot |
| Released fields | Eleven internal fields were renamed. The test lists each, and has the fields of 0.10.0 too |
| The fixture of 0.9.0 | The test expected seven taxi lanes to keep a vendor's speeds on a new map. 0.10.0 drops them too |
| Two mocks in Python, and a planted bug's patch | They followed the old code |

Testers who had not written the code found about 20 further bugs, most of them new. The store kept every override and receipt through 37 rounds of killing all nodes. The week's tester left a fit beside the seals,
which was [merged in the next stage](week-table.md#learning-beside-the-seals).

The second run failed two. One test pinned the seals of level 0, which are no longer made. In `balancers_test`, one of the load tools fell 1.3 s behind and left 3 of 5,447 calls unsent,
with the machine at its busiest. No call that was sent failed, and no node was missed in that second. What held the tool up was not found, and the test is unchanged.

## The week on fresh seeds

Seeds 1000 to 1019 of `WeekScenes` give these mean errors, with the worst scene in brackets. Two scenes of a moving fleet exceed the test's limit of 5%.

| | In company | Lone cars, live | Lone cars, imported |
|---|---|---|---|
| A fleet on other roads | 2.8% (3.2%) | 2.5% (6.3%) | 1.5% (2.0%) |
| More roads in the rush | 2.4% (2.5%) | 1.6% (3.4%) | 1.5% (3.5%) |
| Road works | 2.7% (3.3%) | 3.4% (5.6%) | 8.1% (19%) |
| Lanes | 2.5% (2.6%) | 1.3% (1.5%) | 1.3% (1.5%) |

With one week of probes, a single jam of three times the usual is foreseen as 2.92 on that weekday, where 0.10.0 gave 2.45. With three weeks it is 1.66, against 1.71.

## Tests that check less than before

A second reader compared each replaced test with the old one. These were weaker. Those of the week and of the fixture have since been tightened.

- The week: `ARushThatStaysAway` has a floor of 97.5 s for 99.5, and `LaterFile` jams at 2 km/h for 3. `KeepsARoadThatCarsDoNotShare` and the check of a first day's rush have no successor. `OldWeek` never loses the index.
  `pace_tomorrow` goes round `snapshot::forecast`. `ARollBackParts…`, `ItsTablesStayApart…` and `ALostBlobOfTheLiveFeed…` each lost a check.
- The fixture of 0.9.0 compares no week of taxis or motorbikes, and does not check which seven segments the vendor loses.
- No test has a note from before `init` that names no era. The promises' runs all have anchors now. `EvidenceInTwoParts…` no longer changes its level midway.
- `GpsNoise` allows 0.15% on Malta for 0.1%, as 0.10.0 has 0.125% on a large sample. `bench/counts` allows a probe 4.1% more instructions.

## Next

1. Trace the ledger's two seeds, and run seed 93000 whole on idle cores. Let a new store pass over what a running query node of 0.10.0 has seen.
2. Move the week's fit off the seal's path, by that patch. Keep a damaged week's hours across the upgrade. Tighten the tests above.
3. Sources and ages, declared backfills, and followers.
4. Shut gates, by one of the two designs in [roads and tags](roads-and-tags.md). The floor's gaps.
5. Decide on the estimator from sums. Then the gate.
6. Smaller ones: `kestrel evaluate` is slow on trips that lie far apart in time; `BatchJob` keeps its three paces; two checks still read an error's wording.
