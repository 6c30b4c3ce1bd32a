# Placing drivers by their trails

## The problem

A point placed alone lands on the wrong road, or faces the wrong way. The least of 50 times then goes to whichever driver
was misplaced most luckily. `Navigate` called any fix over 35 m from the route a departure.

`kestrel_bench trails` measures both. The simulator's cars start within 1 km of a pickup and drive for two minutes. (Within 3 km the
shares without trails are about half as large.) Fixes come every 4 s, a trail has 15, and the error has a memory of 30 s. Headings are 10° off, and
accuracies up to a half. The error is a first-order process, as the matcher assumes, which flatters it. No real trace has a truth to check that
by. No car is parked for good, and a trail cannot tell which way such a one faces.

Constants were tuned on Porto, seed 1. Seed 77 then showed a miss, so the figures are of seed 2027, with 3,000 pickups a line.

| Winner over 30 s worse than the best, % | Porto: alone | With trails | Malta: alone | With trails |
|---|---|---|---|---|
| 4 m | 2.4 | 1.0 | 2.8 | 0.8 |
| 15 m | 6.4 | 2.4 | 6.7 | 2.3 |
| 30 m | 12.9 | 4.3 | 13.5 | 4.6 |
| 15 m, any heading at a standstill | 9.5 | 3.0 | 10.0 | 3.1 |
| 15 m, no heading | 25.3 | 6.5 | 21.9 | 6.5 |
| 30 m, no heading | 29.1 | 12.8 | 26.4 | 12.4 |
| 4 m, only places and times | 22.0 | 2.8 | 19.2 | 2.7 |
| 15 m, likewise | 25.3 | 6.4 | 21.9 | 6.8 |
| 30 m, likewise | 29.1 | 14.9 | 26.4 | 14.6 |

The aim was to halve each. The last line misses it: with no accuracy the matcher assumes 8 m, and ten fixes do not teach it better.

## Decisions

**A graph that grows.** The traffic role's search walks a region's pieces, 32 bytes each, which a query node would need for the whole map. So
a graph of no region cuts each junction when the search first gets there. A thread keeps it, which saves a fifth to a third when the same roads come again.
Marks of visited pieces are exact there, or what a thread had seen before could change a result.

**One search, compiled twice.** With checks at run time, the traffic role's follower took 2.8% more instructions. As a template it takes 1.2% more,
with the same results for 179,000 fixes.

**No junction step.** At first a followed driver within 6 m of a junction got all its ways, as a lone point does. That gave only 6.0% to 3.6% at 15 m, and
2.2% even at 4 m. Optimism is the costly error, as the call takes a minimum. These are of 18,000 pickups at 15 m, of which 5.0% go wrong without trails:

| Rule | % |
|---|---|
| With the junction step | 2.9 |
| And before the junction if that is nearly as likely | 4.3 |
| And 12 fixes for 7; or other weights for headings, halts and turns | 2.8 to 3.0 |
| Without it only if no other hypothesis is near | 2.4 |
| **Without it** | 1.8 |

**Seven fixes, sparser with age.** Sixteen in a row cut the times that are over 30 s off by a seventh against eight, and eight that were spread over
the same minute gained most of that. Three times the hypotheses gained nothing. Without headings it takes ten.

**Headings at a standstill.** The traffic role ignores them. Then a trail was worse than no trail at 4 m, for a receiver that holds its heading.
Believing one that stays put mended that, but a receiver that gives any heading was falsely off its route on 133 of 400 trips. Now
the whole trail says which kind it is, and `Navigate` faces no slow car away from its route.

## Cost

A trail takes 10 µs at 4 m, 20 at 15 m and 30 to 40 at 30 m, on a busy shared machine. A matching call with 50 new trails so takes about 1 ms for 0.06. About half is the
search's arithmetic, and much of the rest is cutting pieces. A hint keeps the result. The worst that was found, 100 trails of random places, took 17 to 33 ms.

## Navigate

A driver is on the route if any hypothesis is. Otherwise the fix itself may be two accuracies and 15 m from it, or 25 m with no trail. Of 400 trips on Porto:

| Falsely off route; seconds to notice a wrong turn, median / nine in ten | The point | With its accuracy | With its trail |
|---|---|---|---|
| 4 m | 0; 3 / 9 | 0; 3 / 9 | 0; 5 / 9 |
| 15 m | 202; 3 / 10 | 6; 3 / 16 | 0; 7 / 16 |
| 30 m | 399; 2 / 9 | 87; 3 / 22 | 2; 9 / 22 |
| 15 m, no heading | 231; 13 / 36 | 7; 22 / 47 | 0; 21 / 45 |
| 15 m, only places and times | 231; 13 / 36 | | 5; 21 / 46 |
| 30 m, likewise | 400; 9 / 25 | | 275; 18 / 41 |

Counting only hypotheses that cost under 3 was a second quicker, and up to four times as often wrong at 30 m.
