# One walker jammed a square's side streets in the week

Status: fixed. Found by a tester (a model).

**Seen.** One courier walked 1.2 km with the phone on. After the import that street took 739 s in place of 150 s, and the next one 694 s.

**Cause.** `LessonBook` took any passage at up to ten times the free-flow time, with none of the limits that `Flow` puts on a lone driver.

**Fix.** What a driver loses beyond 2.5 times the free-flow time counts only if a second driver is that slow on the same segment in the same half hour. Ordinary stops at junctions and lights count as before.

**Test.** `WeekTest.OneDeviceMakesNoJamUsualButTwoDo`.

**Cost.** 12 more bytes for each segment driven in the half hour. A sparse fleet's real jams are often seen by one cab, so its week is a little too fast. These are 2,207 fares of held-out
[San Francisco cabs](../week.md#real-cabs) on days 5 and 6, as median error and bias in percent:

| | Leaving now | With a tenth of the cabs | Asked the day before | With a tenth |
|---|---|---|---|---|
| Before | 13.4, −0.4 | 13.7, −0.6 | 14.0, −2.6 | 13.9, −3.1 |
| A limit of 2.5 | 13.3, −0.6 | 13.5, −1.3 | 13.9, −4.8 | 14.5, −6.6 |
| A limit of 3, which leaves no room for stops | | 13.5, −1.1 | | 14.2, −5.6 |
| **2.5, and at lights a wait of up to one leg** | 13.4, −0.6 | 13.5, −1.0 | 13.8, −4.2 | 14.3, −5.5 |

That limit is the whole of the bias that 0.10.0 adds a day ahead. These are 22,371 fares of the last seven days:

| | Asked the day before | With a tenth |
|---|---|---|
| 0.9.0 | | 13.6, −1.2 |
| 0.10.0 without the limit | 13.5, −1.6 | 13.6, −1.2 |
| **0.10.0** | 13.4, −3.3 | 13.8, −4.2 |
| With an unseen stop of up to 15 s at every junction | | 13.6, −2.1 |
| The same, only above 2 m/s and for legs of over 15 s | | 13.6, −2.9 |

Neither of the last two was kept. On blocks of 50 m at 50 km/h, they would let one slow device with sparse fixes claim over six times the free-flow time.

A lone trip still sets the mean of a square in which nobody else drove, within that limit. Stored weeks keep what they have learned.
