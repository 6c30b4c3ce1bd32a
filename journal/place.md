# `Place` and `previousHint`

## The problem

Dispatch asks about one fix of a driver several times, and a trail of 15 fixes was sent and followed anew for each new fix. A matching call with trails
cost 1,437 µs against 67 for a plain one. The filter takes one fix at a time, so all but its last step repeated the work of four seconds before.

## Decisions

**The filter's state travels in the hint.** A store of drivers would need replicating, and would let a query token locate them. The hint of a start or a source
that has a time or a trail goes on after a `~` with that state (`match::TrailMemory`). The part before is the old hint, unchanged, and is all that a matching call needs.
Every call makes the same hint, so `Place` is a matrix without its search, and on a map in parts it has far points placed by their regions' replicas, as a matrix does.

**Rounded numbers, not the `Trace`'s bytes.** The text comes from callers, so it must not be able to hold a NaN, a piece of another thread's graph or a covariance that is none.
Each number has a range, places are positions on the map, and a covariance is written as its Cholesky factor, of which any value is sound. The memory takes 63 characters
with its checksum, and 24 more for each of up to six places. A last check keeps the result within 100 m, or four accuracies, of the fix.

**One checksum over the whole hint.** The old one covers the point that made the hint, which the next fix does not know. It has no key. The part before the `~` [has a seal](sealed-hints.md).

**The rules for whole trails became counters.** Speeds of 0 count as none until one is higher, and headings at a standstill are dropped once over a quarter of the recent ones turn wildly.
A trail needs a rule for long waits, since it keeps only 90 s. A memory needs none, and does better there.

**A turn in the road.** With a step for every fix the filter was twice as often wrong as a trail after such a turn, for a phone with speeds and no headings. The likely cause is that it
explains the turn as a drive to the next junction and back, and then holds the lag for GPS error. These are the shares of wrong placings in that scene on a grid, where trails have 7.0%:

| Try | % |
|---|---|
| Nothing | 15 |
| Add the other direction once a fix has gone back by 1.5 errors. This was the first guess | 14 |
| Add it whenever the car is moving, at a cost of 5 | 7.2 |
| Add it when the car sets off from under 4 m/s, at a cost of 5 | 7.5 |
| **Likewise at a cost of 3** | 5.8 |

With no speeds, Malta then showed 18.0% against a trail's 13.7%. Adding the other direction whenever such a car seems slow mends that, but turns parked cars round. At costs of 3, 5 and **7**
the turns had 11.1%, 11.9% and 12.7%, and long stops 12.7%, 8.2% and 6.7%, where trails have 9.9%.

## Results

`RandomPreviousHints.PlaceAsWellAsTrails` drives random walks with a fix every 4 s, and gives the trail up to 64 fixes. A placing is wrong if one of its positions faces the other way, or is over 15 m and two GPS errors
from the truth. A stray fix is itself placed, so nearly each counts as wrong. The constants were chosen on a grid and on Malta. These figures are of Porto, with 300 drives for each cell.

| Wrong, %: by trail / by hint | 4 m, heading | 15 m, heading | 15 m, wild heading | 15 m, speed only | 8 m, place only |
|---|---|---|---|---|---|
| Clean | 1.2 / 0.6 | 1.7 / 1.0 | 3.1 / 2.2 | 9.4 / **10.2** | 8.1 / 7.4 |
| 8% strays | 8.9 / 8.4 | 9.0 / 8.2 | 10.5 / 9.5 | 18.3 / **19.6** | 17.0 / 16.9 |
| A stop of 3 minutes | 3.4 / 0.4 | 2.4 / 0.5 | 4.8 / 2.0 | 8.8 / 6.8 | 7.4 / 5.3 |
| A turn in the road | 3.0 / 1.2 | 3.2 / 1.1 | 4.2 / 2.0 | 12.0 / 10.7 | 11.1 / 9.6 |
| Silences of 20 to 120 s | 0.7 / 0.3 | 1.6 / 1.1 | 5.5 / 4.2 | 16.0 / 14.6 | 15.2 / 11.7 |
| Clean: µs a fix | 23 / 7 | 36 / 9 | 37 / 9 | 39 / 11 | 27 / 9 |
| Clean: characters of a whole hint | 143 | 161 | 162 | 189 | 167 |

The hint is worse in two cells of 25, both with speeds and no headings. On Malta those two are 12.5 / 13.4 and 21.0 / 23.8. In random towns with restrictions via ways, trails kept 326 placings within the car's
restriction and hints 323. The times are of a whole `Place` of one point in process, with its messages and its hint, on a busy shared machine. A lone point takes 4 µs that way.

By this measure a lone fix with a good heading is wrong less often than a trail (0.5% in the first cell), and no more often than a hint. [Below](#a-trail-against-a-lone-fix) is why.

## What a tester found

A tester (a model) followed drivers on a real cluster with Porto's map. Of 480 placings of cars, 8 were off the true route by hints, 8 by trails and 128 by lone fixes. Hints gave their points' times on every node,
with each profile, a departure and closures, and after a restart, a map switch and an upgrade. About 7,000 damaged hints a run were all listed and ignored.

A fix that is older than the memory was taken for a late one, and left the memory as it was. So after one fix that was stamped 60 s ahead, or a clock that was put back 60 s, every fix was placed alone until
its time had caught up: 82 and 79 of 480 were off the route, against 8 and 9 by trail.

The memory now notes by how much its latest fix was late. If the next is late too, but less so, the memory's own time is put back, as if the first had lain halfway. Beginning a new memory, which was the first plan,
would lose which way a waiting car faces. `RandomPreviousHints.OutlastAClock*` shifts the times of random drives by 4 to 70 s, for good or for one or three fixes. Of the seven fixes after the first late one, 71% to 77% were
wrong, and now 0.1% to 1.0%, against 0.1% to 0.6% with steady times. Up to three fixes that really are late, in a row, leave 0.2% of the next four wrong.

## A trail against a lone fix

With a good heading, trails misplaced more drivers than lone fixes did. The guess was the turns at dead ends. But of about 300 placings in Porto that only the trail got wrong, most faced the right way, 23 to 54 m from the car, and nearly all
were of slow cars. The cause was the rule for waits, which 0.10.0 has too: a car that had stayed within 60 m for a minute was taken to stand, and the fixes between were dropped. That also fits a car that crawls in a jam at 1 m/s, or that drives
into a short dead end and back. The filter then took the missing way for GPS error.

Now two fixes in a row with a speed of 2 m/s end a wait, and a fix that gives its accuracy must stay within six GPS errors, or at least 24 m. The first mends Porto, and the second the crawls.

| Wrong at 4 m with headings, % | Alone | By trail: 0.10.0's rule | Now | By hint |
|---|---|---|---|---|
| Porto, clean | 0.5 | 1.2 | 0.7 | 0.6 |
| Porto, a stop of 3 minutes | 0.4 | 3.4 | 0.5 | 0.4 |
| Porto, a turn in the road | 0.8 | 3.0 | 1.9 | 1.2 |
| Random towns, with many crawls and dead ends | 10.2 | 17.3 | 6.9 | 7.1 |

What is left is mostly the first fix after a car has turned round, where the filter has it still driving on. It is an estimate's error: the same doubt of one fix is what passes over a wrong heading.
The last release's rule of placing keeps the old wait, so that its snapshots' answers stay as they were.
