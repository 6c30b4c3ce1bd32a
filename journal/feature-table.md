# What each feature costs

These measurements are from before 0.3.0. [The manual](../docs/developing.md#benchmarks) says how to repeat them.

Every feature, through every interface, on inputs that nothing was tuned to. Use it to compare features with each other:
a single caller wakes a cold thread for each call, so a small call costs several times what it does under load.

    bench/features MAP [--only PATTERN]

The script starts 4 query nodes of 2 threads, 1 traffic node and 3 ingest nodes. One Python caller then makes each row's
calls in turn at the first query node, with fresh random points and no live traffic: 200 small calls, 3 large ones, or
one run of a tool.

| Word | Meaning |
|---|---|
| Wait | The median time for the caller. Through Python and the tools, it includes their own work |
| CPU | The mean for all nodes together. It includes their background work, which is the row "Nothing" |
| Held | The part of that on query nodes' server threads, where matching calls wait for it. A large call's comes in many pieces |
| City | Points on roads, scattered about 3 km each way round the middle of the largest region |
| Country | Points round the middles of all regions, so most calls need several nodes. Porto is one region |
| Off the map | No road within a radius of 10 km |

All figures are milliseconds, from one run of commit `a65472e` on a shared 32-core AMD EPYC VM with AVX-512, at a load
average of 4 to 18. Rows can differ by a factor of two between runs. The first three columns of figures are for the
generated map of 20 million segments.

| Call | Through | Wait | CPU | Held | Porto: wait | CPU |
|---|---|--:|--:|--:|--:|--:|
| Start-up | `up` | 22,538 | 65,622 | 102 | 2,700 | 1,076 |
| 1 x 1, city | protobuf | 0.28 | 0.23 | 0.14 | 0.15 | 0.08 |
| 1 x 1, city | JSON | 0.29 | 0.18 | 0.15 | 0.14 | 0.10 |
| 1 x 1, city | OSRM | 0.29 | 0.25 | 0.16 | 0.16 | 0.14 |
| 1 x 1, city | Python | 0.40 | 0.21 | 0.16 | 0.29 | 0.15 |
| 50 x 1, city | protobuf | 0.60 | 0.54 | 0.42 | 0.19 | 0.14 |
| 50 x 1, city | JSON | 0.64 | 0.58 | 0.46 | 0.26 | 0.19 |
| 50 x 1, city | OSRM | 0.91 | 0.82 | 0.68 | 0.43 | 0.38 |
| 50 x 1, city | Python | 0.93 | 0.66 | 0.49 | 0.60 | 0.38 |
| 1 x 50, city | protobuf | 0.82 | 0.78 | 0.65 | 0.54 | 0.41 |
| 50 x 1, city, distances | protobuf | 3.28 | 3.22 | 2.78 | 1.05 | 0.97 |
| 10 x 10, city, distances | protobuf | 6.09 | 6.39 | 0.24 | 2.22 | 2.05 |
| 1 x 10,000, city | protobuf | 33 | 37 | 0.91 | 34 | 34 |
| 1 x 10,000, city | JSON | 36 | 38 | 3.77 | 28 | 29 |
| 1 x 10,000, city, distances | protobuf | 382 | 566 | 0.72 | 145 | 157 |
| 1,000 x 1,000, city | protobuf | 114 | 132 | 2.57 | 27 | 29 |
| 1,000 x 1,000, city | JSON | 141 | 151 | 6.24 | 71 | 79 |
| 1,000 x 1,000, city | OSRM | 154 | 179 | 5.63 | 76 | 85 |
| 1,000 x 1,000, city | Python | 281 | 172 | 7.43 | 252 | 115 |
| 1,000 x 1,000, city, distances | protobuf | 526 | 594 | 6.84 | 194 | 222 |
| 1,000 x 1,000, city, distances | JSON | 728 | 934 | 11 | 298 | 319 |
| 1,000 x 1,000, city, distances | OSRM | 654 | 759 | 9.63 | 282 | 303 |
| 1,000 x 1,000, city, distances | Python | 811 | 774 | 11 | 697 | 406 |
| 1 x 1, country | protobuf | 0.51 | 0.48 | 0.38 |  |  |
| 50 x 1, country | protobuf | 2.69 | 3.32 | 2.87 |  |  |
| 50 x 1, country, distances | protobuf | 8.15 | 11 | 9.67 |  |  |
| 1,000 x 1,000, country | protobuf | 96 | 156 | 11 |  |  |
| 1,000 x 1,000, country | JSON | 132 | 257 | 18 |  |  |
| 1,000 x 1,000, country, distances | protobuf | 610 | 987 | 26 |  |  |
| 1,000 x 1,000, country, distances | JSON | 946 | 1,177 | 37 |  |  |
| 1,000 x 1,000, country, distances | OSRM | 783 | 1,255 | 34 |  |  |
| 50 x 1, 5 to 10 km from a road | protobuf | 3.42 | 3.46 | 3.02 | 0.73 | 0.65 |
| 50 x 1, 5 to 10 km from a road | OSRM | 3.65 | 3.81 | 3.27 | 1.23 | 1.00 |
| 10,000 x 1, 5 to 10 km from a road | protobuf | 336 | 374 | 1.59 | 63 | 73 |
| 50 x 1, off the map | protobuf | 0.42 | 1.21 | 0.29 | 0.47 | 0.32 |
| 10,000 x 1, off the map | protobuf | 20 | 71 | 1.86 | 26 | 29 |
| Route of 2, city | protobuf | 0.37 | 0.27 | 0.21 | 0.33 | 0.21 |
| Route of 2, city | JSON, segment times | 0.45 | 0.38 | 0.26 | 0.38 | 0.25 |
| Route of 2, city | OSRM | 0.45 | 0.35 | 0.25 | 0.34 | 0.24 |
| Route of 2, city | OSRM, steps, annotations | 0.67 | 0.58 | 0.46 | 0.77 | 0.56 |
| Route of 2, city | Python | 0.64 | 0.33 | 0.26 | 0.73 | 0.46 |
| Route of 500, city | protobuf | 30 | 36 | 0.57 | 11 | 15 |
| Route of 500, city | JSON, segment times | 50 | 60 | 1.16 | 16 | 18 |
| Route of 500, city | OSRM | 47 | 55 | 0.58 | 28 | 33 |
| Route of 500, city | OSRM, steps, annotations | 176 | 201 | 5.93 | 139 | 159 |
| Route of 500, city | Python | 53 | 48 | 1.20 | 42 | 21 |
| Navigate, city | JSON | 0.34 | 0.27 | 0.20 | 0.45 | 0.32 |
| Route of 2, country | protobuf | 1.17 | 1.20 | 1.01 |  |  |
| Route of 2, country | JSON, segment times | 1.80 | 1.80 | 1.54 |  |  |
| Route of 2, country | OSRM | 1.96 | 1.90 | 1.58 |  |  |
| Route of 2, country | OSRM, steps, annotations | 5.87 | 6.36 | 5.48 |  |  |
| Route of 2, country | Python | 2.89 | 3.69 | 1.51 |  |  |
| Route of 50, country | protobuf | 42 | 51 | 19 |  |  |
| Route of 50, country | JSON, segment times | 54 | 63 | 20 |  |  |
| Route of 50, country | OSRM | 60 | 68 | 15 |  |  |
| Route of 50, country | OSRM, steps, annotations | 213 | 248 | 26 |  |  |
| Route of 50, country | Python | 87 | 48 | 12 |  |  |
| Navigate, country | JSON | 2.04 | 2.13 | 1.80 |  |  |
| Nearest 100, city | OSRM | 0.41 | 0.33 | 0.27 | 0.77 | 0.58 |
| Nearest 100, 5 to 10 km from a road | OSRM | 0.65 | 0.61 | 0.48 | 0.97 | 0.75 |
| Nothing, for 10 s |  | 10,000 | 2,279 | 0.00 | 10,000 | 1,386 |
| One trip | `eta` | 35 | 7.01 | 0.93 | 34 | 5.40 |
| A snapshot | `snapshot export` | 2,738 | 891 | 5.83 | 96 | 17 |
| One trip, country | `explain` | 1,965 | 318 | 6.10 | 44 | 3.87 |
| 500,000 speeds | `override load` | 5,389 | 6,658 | 41 | 1,193 | 1,289 |
| 1,000 probes | JSON | 4.20 | 5.91 | 0.34 | 4.52 | 5.93 |
| 1,000 probes | Python | 8.92 | 12 | 0.44 | 9.09 | 13 |
| 500,000 probes, CSV | `probes push` | 1,252 | 3,582 | 2.02 | 1,014 | 2,047 |
| 500,000 probes, JSON Lines | `probes push` | 972 | 2,125 | 1.56 | 978 | 1,826 |

## What to avoid

- **Distances** cost 3 to 15 times as much as times alone. A matching call that asks for them still runs on a server
  thread, where it delays others by milliseconds.
- **Points kilometres from any road** cost up to 80 µs each. The native API's default radius of 1 km refuses them at once;
  the OSRM API's is 10 km.
- **Steps and annotations** of a trip across the country take a few milliseconds to write, on a server thread.
- **The Python client** speaks JSON, which about doubles the wait for a million pairs.
