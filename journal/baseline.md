# The baseline

The tag `baseline` is commit `0e171fd`: the first whole Kestrel. Later versions are measured against it, in turn and on
one machine, with the frozen maps of `bench/maps` and the commands on [the performance page](../docs/performance.md).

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

## A wrong guess

We expected an idle machine to halve the figures from our busy one. Its searches were no faster, and its customization
was half as fast. It was an older processor, with half the vector width and half the L2 cache. Print `lscpu` with
every run.
