# Families of random worlds

## The problem

Each wrong scene had become one drawn test and one rule, and many ended as an expected failure that no rule could mend without breaking another. A single scene cannot say whether a change is better, only whether it differs.
Earlier entries did score some kinds on random streets, but with code that was not kept.

## The design

`bench/jam_families.cc` draws each kind at random: the road, the incident, the rate of probes and the phones. Cars follow a field of speeds, and so does the car that gives the truth. They do not see each other, so SUMO remains the judge of queues.
`kestrel_bench jam-families` plays them through the real matcher and either estimator, and prints four rates with their standard errors. [The manual](../docs/measurements.md#accuracy) defines those. Seeds below 1,000,000 are for fitting and choosing.

Each world has a map and an owner of its own, as what a place knows of its feed decides the tunnels and the frozen gateways. That ruled out the older `JamScenes`, which share one real map.

An answer was first overstated if it doubled the worst truth of the last 120 s, as in `kestrel score`. That called 16% of all answers in the standstills wrong, since a standstill's true delay falls to nothing as its end nears. The limit is now five minutes.
The error was first a plain share of the truth, which a few answers after a jam's end dominated.

## The rates

These are percentages over 300 worlds of each family, from seed 1,000,000. Each cell has 0.10.0, the served estimator with [the floor](jam-floor.md), and [the sums](jam-sums.md) with the floor. For 0.10.0, the same files were linked with that release's libraries.
A bold figure is worse than the one before it by over two standard errors of the paired difference, and by 0.05 or more.

| Family | Shown | Missed | Overstated | Error |
|---|---|---|---|---|
| `crawl` | 100.0, 100.0, 100.0 | 0.0, 0.0, 0.0 | 0.6, 0.6, 0.2 | 30.2, 30.2, 28.1 |
| `standstill` | 100.0, 100.0, 100.0 | 0.0, 0.0, 0.2 | 4.5, 4.5, 0.0 | 56.7, 56.6, 33.5 |
| `stop-and-go` | 100.0, 100.0, 100.0 | 0.6, 0.0, 0.1 | 1.8, 1.8, 0.0 | 44.9, **45.0**, 29.1 |
| `long-waves` | 71.8, 85.6, 100.0 | 13.1, 8.4, 2.0 | 2.0, 2.0, 0.2 | 45.8, 45.3, 28.6 |
| `red-light` |  |  | 0.0, 0.0, 0.0 | 12.3, 12.3, **12.5** |
| `unmapped-light` |  |  | 0.0, 0.0, 0.0 | 14.6, 14.7, **14.9** |
| `rank` |  |  | 8.6, **8.8**, 8.8 | 9.6, **9.7**, 8.1 |
| `kerb-stops` |  |  | 0.3, 0.4, **1.1** | 4.8, 4.9, **5.6** |
| `parked` |  |  | 2.0, 2.1, 1.9 | 5.4, 5.4, 5.0 |
| `one-liar` |  |  | 13.0, 13.0, 13.0 | 9.0, 9.0, 9.0 |
| `ramp-queue` |  |  | 0.8, 0.8, **2.9** | 11.1, 11.1, **13.9** |
| `ramp-shoulder` |  |  | 16.8, 16.8, 2.4 | 34.8, 34.8, 11.4 |
| `ramp-free` | 100.0, 100.0, 99.3 | 0.0, 0.0, **3.2** | 2.6, 2.6, 0.0 | 58.4, 58.4, 43.8 |
| `ramp-both` | 99.7, 99.7, 100.0 | 0.0, 0.0, **0.2** | 2.9, 2.9, 0.0 | 59.5, 59.5, 38.6 |
| `blocked-tunnel` | 8.1, 8.1, 99.7 | 26.4, 26.4, 1.5 | 1.3, 1.3, 0.5 | 52.4, 52.4, 31.9 |
| `slow-tunnel` | 19.5, 19.5, 99.7 | 29.1, 29.0, 0.6 | 0.4, 0.4, **0.5** | 30.3, 30.3, 20.5 |
| `tunnel-garage` |  |  | 0.2, 0.2, **1.6** | 3.3, 3.3, **3.9** |
| `frozen-no-speed` |  |  | 7.9, 7.9, 0.0 | 19.9, 19.9, 7.9 |
| `frozen-zero-speed` |  |  | 11.2, 11.2, 0.2 | 21.5, 21.5, 6.7 |
| `poor-gps-jam` | 94.9, 94.9, 100.0 | 2.3, 1.9, 0.2 | 2.3, 2.3, 0.4 | 46.6, **46.7**, 29.6 |
| `poor-gps-light` |  |  | 0.0, 0.0, 0.0 | 12.2, 12.2, **13.3** |
| `vague-places` |  |  | 0.0, 0.0, 0.0 | 5.8, 5.8, 3.8 |
| `sparse-fixes` | 81.6, 94.0, 100.0 | 1.3, 0.3, 0.0 | 2.6, 2.6, 0.9 | 53.0, **53.6**, 35.2 |
| `very-sparse-fixes` | 27.8, 27.8, 60.7 | 17.8, 17.8, 11.8 | 9.6, 9.6, 0.0 | 71.2, 71.2, 40.7 |
| `out-of-order` | 93.3, 95.6, 100.0 | 0.6, 0.4, 0.0 | 2.6, 2.6, 0.4 | 47.9, 48.0, 32.5 |
| `moved-10-50-m` | 67.8, 68.1, 98.0 | 9.0, 8.8, 0.3 | 1.4, 1.4, 0.2 | 46.9, **47.0**, 30.1 |
| `moved-100-200-m` | 27.1, 27.1, 78.9 | 39.6, 39.6, 8.9 | 1.1, 1.1, 0.2 | 57.0, 57.0, 35.4 |
| `new-owners-jam` | 100.0, 100.0, 99.7 | 0.4, 0.1, **1.4** | 2.4, 2.4, 0.0 | 45.4, 45.5, 38.6 |
| `new-owners-rank` |  |  | 3.7, **3.9**, **6.0** | 8.4, **8.4**, 8.8 |

The floor is worse than 0.10.0 by at most 0.2 points at ranks, and 0.6 in the error under sparse fixes. That is the price of the guarantee.

`one-liar` is the same for all three, so its 13% does not come from any estimator of jams. By reading, the mean speed of ordinary traffic believes a lone car up to 2.5 times free flow, which is over 30 s on a long, slow street.

## After the floor was rebuilt

[The second floor](jam-floor.md#on-any-way-that-a-car-can-drive) came with three small changes to the estimator that pay for it. These are 600 worlds of each family from seed 2,000,000. The changes were chosen on seeds from 500,000.
Each cell has 0.10.0's rate, and the paired change with its standard error. A bold one is worse by over two of those.

| Family | Shown | Missed | Overstated | Error |
|---|---|---|---|---|
| `crawl` | 100.00, +0.00 ±0.00 | 0.01, -0.01 ±0.01 | 0.72, -0.01 ±0.00 | 31.35, -0.02 ±0.01 |
| `standstill` | 100.00, +0.00 ±0.00 | 0.00, +0.00 ±0.00 | 4.52, -0.07 ±0.01 | 55.99, -0.27 ±0.01 |
| `stop-and-go` | 99.50, +0.00 ±0.00 | 0.39, -0.36 ±0.11 | 1.61, -0.03 ±0.01 | 44.11, -0.03 ±0.02 |
| `long-waves` | 67.00, +12.63 ±1.36 | 15.66, -5.24 ±0.62 | 1.86, -0.02 ±0.01 | 45.69, -0.56 ±0.06 |
| `red-light` |  |  | 0.01, +0.00 ±0.00 | 12.74, -0.00 ±0.00 |
| `unmapped-light` |  |  | 0.04, +0.00 ±0.00 | 15.28, -0.04 ±0.02 |
| `rank` |  |  | 9.46, -5.46 ±0.55 | 10.14, -2.72 ±0.14 |
| `kerb-stops` |  |  | 0.38, +0.01 ±0.00 | **4.71, +0.00 ±0.00** |
| `parked` |  |  | 1.64, -0.01 ±0.04 | 5.11, -0.35 ±0.03 |
| `one-liar` |  |  | 12.48, -0.24 ±0.10 | 8.92, -0.15 ±0.03 |
| `ramp-queue` |  |  | 1.28, -0.06 ±0.01 | 12.35, -0.02 ±0.01 |
| `ramp-shoulder` |  |  | 16.84, -0.57 ±0.02 | 34.84, -1.02 ±0.03 |
| `ramp-free` | 100.00, +0.00 ±0.00 | 0.00, +0.00 ±0.00 | 2.94, -0.01 ±0.00 | 58.63, -0.12 ±0.01 |
| `ramp-both` | 100.00, +0.00 ±0.00 | 0.00, +0.00 ±0.00 | 2.91, -0.00 ±0.00 | 59.17, -0.10 ±0.01 |
| `blocked-tunnel` | 6.24, +0.00 ±0.00 | 25.57, +0.00 ±0.00 | 1.28, -0.00 ±0.00 | 53.93, -0.01 ±0.01 |
| `slow-tunnel` | 15.49, +0.00 ±0.00 | 26.49, +0.01 ±0.00 | 0.46, +0.00 ±0.00 | 30.11, -0.01 ±0.00 |
| `tunnel-garage` |  |  | 0.11, -0.00 ±0.00 | 3.29, -0.00 ±0.00 |
| `frozen-no-speed` |  |  | 9.64, -0.07 ±0.02 | 20.71, -0.05 ±0.02 |
| `frozen-zero-speed` |  |  | 9.12, -0.07 ±0.09 | 19.71, -0.11 ±0.13 |
| `poor-gps-jam` | 92.11, +0.00 ±0.00 | 2.61, -0.28 ±0.12 | 2.20, -0.06 ±0.01 | 47.24, -0.10 ±0.02 |
| `poor-gps-light` |  |  | 0.02, +0.00 ±0.00 | 12.80, -0.00 ±0.00 |
| `vague-places` |  |  | 0.00, +0.00 ±0.00 | 6.15, -0.00 ±0.00 |
| `sparse-fixes` | 76.94, +0.00 ±0.00 | 1.30, +0.01 ±0.00 | 2.63, -0.04 ±0.01 | 51.72, -0.19 ±0.01 |
| `very-sparse-fixes` | 26.77, +0.00 ±0.00 | 19.96, +0.03 ±0.03 | 9.83, -0.15 ±0.01 | 74.21, -0.28 ±0.01 |
| `out-of-order` | 92.76, +2.02 ±0.58 | 0.25, -0.13 ±0.04 | 2.73, -0.03 ±0.01 | 48.07, -0.11 ±0.02 |
| `moved-10-50-m` | 67.57, +0.00 ±0.00 | 9.20, +0.01 ±0.01 | 1.46, -0.04 ±0.01 | 47.12, -0.11 ±0.01 |
| `moved-100-200-m` | 31.54, +0.00 ±0.00 | **39.51, +0.02 ±0.01** | 1.09, -0.02 ±0.01 | 55.68, -0.10 ±0.01 |
| `new-owners-jam` | 100.00, +0.00 ±0.00 | 0.21, -0.12 ±0.08 | 2.31, -0.03 ±0.01 | 43.31, -0.13 ±0.02 |
| `new-owners-rank` |  |  | 4.12, -0.02 ±0.11 | 8.25, -1.14 ±0.09 |

Two cells are bold, of 88. One is worse by 0.02 points and the other by under 0.005, and the first table's rule asks for 0.05.
The floor no longer takes fixes that are over 19 s apart, so `sparse-fixes` has lost the 12 points that the first floor gained, along with the 0.6 of error that it cost.
