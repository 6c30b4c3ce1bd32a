# The baseline

The tag `baseline` is commit `0e171fd`: the first whole Kestrel. Later versions are measured against it, in turn and on
one machine, with the frozen maps of `bench/maps` and the commands on [the page of measurements](../docs/measurements.md).

Figures are the median and range of three runs on an idle 32-core VM with a Zen 3 EPYC (AVX2), unless marked.

## Its three goals, at 20 M segments

The goals were set for the prototype's machine, which has AVX-512.

| Goal | Zen 3, idle | Zen 5 with AVX-512, load 25 to 36 | Met |
|---|---|---|---|
| `map build` within 3 minutes and 12 GB on 16 cores | 43 s and 4.2 GB (one run) | | Yes |
| Customization within 100 ns a segment on one core | 126 (124-127) | 71, 56, 57 | With AVX-512 only |
| 50-to-1 search within 120 µs | 133 (130-134); a median call 105 | 200, 137, 130 | No, by 11% |

We first took the third goal as met, at 103 µs. That was before the generator was frozen, and before a fix that moved
the load's hot spot to the largest metro's real downtown. Commit `5b665c0` meets it, at 92 µs.

## Its searches

| | Porto | 2 M | 20 M | Grid |
|---|---|---|---|---|
| Customization, ns a segment | 72 (71-72) | 109 (108-111) | 126 (124-127) | 607 (578-693) |
| 50 x 1, µs | 23 (22-23) | 76 (73-84) | 133 (130-134) | 349 (325-350) |
| 50 x 1 at p99, µs | 50 (39-51) | 306 (306-344) | 407 (394-413) | 746 (704-750) |
| 50 x 1 with distances, µs | 402 (396-446) | 696 (688-701) | 1,091 (1,018-1,096) | 1,530 (1,510-1,606) |
| 1 x 50, µs | 66 (65-67) | 128 (127-133) | 199 (188-205) | 406 (393-420) |
| Single trip, µs | 5.0 (4.6-5.0) | 12.0 (11.1-12.0) | 26 (26-30) | 66 (64-68) |
| Trip with distance, µs | 13.8 (13.5-14.2) | 31 (31-33) | 69 (65-75) | 113 (108-114) |
| Route, µs | 13.8 (13.4-13.9) | 31 (31-32) | 68 (66-72) | 110 (107-125) |
| 10 x 10, µs | 64 (61-65) | 137 (134-142) | 369 (328-388) | 1,107 (1,094-1,352) |
| 500 x 200, ms | 2.6 (2.6-2.6) | 6.6 (6.1-6.9) | 12.7 (11.3-13.4) | 38 (36-40) |
| 1,000 x 1,000, ms | 13.4 (12.3-13.8) | 41 (40-41) | 55 (54-56) | 141 (134-142) |
| The same with distances, ms | 115 (115-126) | 345 (304-364) | 2,384 (2,322-2,888) | 1,041 (992-1,089) |

## The first round of tuning

The baseline and commit `5b665c0` in turn, at 20 M segments on the idle Zen 3.

| | Baseline | `5b665c0` |
|---|---|---|
| Matching calls a second, HTTP with protobuf | 3,191 (3,043-3,640) | 4,186 (3,825-4,296) |
| Their p99 with 8 in flight, ms | 4.7 (4.3-5.5) | 3.1 (3.0-3.4) |
| The same with JSON | 2,349 (2,107-2,737) | 3,268 (3,071-3,341) |
| The same in [OSRM's API](../docs/osrm.md) | 4,078 (3,569-4,505) | 5,926 (5,882-5,964) |
| Single travel times a second, HTTP | 11,735 (11,060-12,342) | 14,226 (13,308-15,381) |
| Routes with geometry a second, HTTP | 7,419 (7,032-8,019) | 10,069 (9,877-10,149) |
| 50-to-1 search, µs | 133 (130-134) | 92 (91-94) |
| The same on the grid, µs | 349 (325-350) | 163 (149-165) |
| 1,000 x 1,000 matrix in a metro, ms | 55 (54-56) | 36 (36-42) |
| Customization, ns a segment | 126 (124-127) | 118 (114-120) |
| The same on 16 cores, ns a segment | 11.5 (10.5-12.0) | 9.7 (9.3-10.0) |
| Fixes matched a second, on 2 M, in thousands | 788 (777-796) | 1,093 (1,081-1,113) |

On Porto, which fits in the cache, times alone gained nothing, and 50 x 1 was 7% slower. A 10 x 10 matrix gained nothing on
any map. By `ca152a8` a query node's memory had fallen from 246 bytes a segment to 176.

## The tool was the limit

From 0.1.0 to `3eba204`, matching calls through HTTP rose from 3,900 a second to 7,000, though the search gained only 8%.
`bench/calls` takes the load tool from the commit that it times, so we crossed them: the 2 M map at free flow, 8 calls in
flight, three runs of 4 s on the Zen 5 at a load average of 5. The newer commit is `a65472e`.

| Server | Load tool | Matching calls a second | The server's CPU, as a share of a core |
|---|---|---|---|
| 0.1.0 | 0.1.0 | 4,281, 4,590, 4,278 | 55 to 60% |
| Newer | 0.1.0 | 4,335, 5,103, 4,029 | 53 to 60% |
| 0.1.0 | Newer | 8,802, 8,188, 8,699 | 97 to 99% |
| Newer | Newer | 8,836, 8,436, 8,914 | 98 to 99% |

So the figure of 0.1.0, and probably the baseline's, was too low. That also explains why OSRM's API, which the tool calls
in another way, seemed to beat protobuf. Check that the server is busy before believing a rate.

## A wrong guess

We expected an idle machine to halve the figures from our busy one. Its searches were no faster, and its customization
was half as fast. It was an older processor, with half the vector width and half the L2 cache. Print `lscpu` with
every run.
