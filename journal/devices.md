# Devices, vehicles and vendors' speeds

## The problem

0.8.0 believed all that a fix said. Other projects' public bug reports showed what ordinary devices send, and each broke a
running cluster with no mark on its answers. Speeds in km/h turned a trip of 305 s into 125. A speed of 0 for none swung it
to 1,600. A heading of 0 for none moved a jam to the other side of the road. An old place, sent again, jammed a free road.
Phones that report only when they move never showed a standstill.

## Options

| Option | Verdict |
|---|---|
| A rule for each fault, or a flag for the unit | Not built. Fleets are mixed, and the next fault needs another rule |
| Learn each device's factor, and rescale its speeds | Not built. It mends units only, and a wrong factor is a new way to be wrong |
| Use no speeds or headings | With headings alone left out, fixes with 35 m of error are placed rightly 78% of the time, not 89% |
| Judge each step alone | Not built. A crawl gains 5 m in 4 s, and GPS error moves a fix by 3 m |
| Add up the metres by which positions contradict a claim (chosen) | Below |

[`credit.h`](../src/match/credit.h) keeps one such sum for speeds and one for headings. A repeated place claims that the car
stands, and a leap after it disproves that. Silence claims the same, and only other cars can bear that out, by drawing up
behind ([`silent_lines.h`](../src/traffic/match/silent_lines.h)). Taking every silence after braking for standing would
make a jam of each outage and each driver who logs off. All of it fits in a track's 256 bytes.

One fault has a rule of its own: a heading of exactly 0 is none. A device that sends 0 would else earn credit whenever it
drives north.

## Results

`kestrel score` as it was in 0.8.0, on Porto with seed 11, and `--quirk-share 1 --quirks NAME`. One run each, as **0.8.0 /
now**. The constants were set by reasoning and on drawn streets. Only the last change below was chosen on this seed.

| Every phone has | Median error of trips, % | Jams shown in 120 s, % | False jams on other roads, % | Placed rightly at 4 m, % | At 35 m |
|---|---|---|---|---|---|
| No quirk | 3.0 / 3.1 | 100 / 100 | 0.7 / 0.7 | 98.8 / 98.8 | 89.4 / 89.3 |
| `kmh` | 28.7 / 4.9 | 86 / 99 | 1.3 / 1.4 | 77.0 / 96.7 | 55.7 / 68.4 |
| `knots` | 26.4 / 4.7 | 95 / 99 | 0.6 / 1.1 | 78.9 / 96.5 | 67.0 / 67.5 |
| `zero-speed` | 29.9 / 4.3 | 79 / 97 | 12.5 / 0.9 | 44.8 / 95.0 | 42.3 / 48.8 |
| `zero-heading` | 3.2 / 3.4 | 97 / 100 | 1.3 / 1.1 | 87.0 / 98.3 | 37.3 / 78.5 |
| `old-place` | 47.4 / 6.6 | 99 / 87 | 41.3 / 1.8 | | |
| `distance-filter` | 3.8 / 3.8 | 84 / 88 | 0.8 / 0.8 | 99.0 / 99.0 | 89.8 / 89.5 |

Honest phones were also scored on Porto 12, Malta 13, Porto 14 with fixes 1, 15 and 30 s apart, and Malta 15 with failing
nodes. The share placed rightly moved by -0.14 to +0.11 points, the error of trips by -0.05 to +0.04, and the share of jams
shown not at all.

After these runs, the positions' way was made to fade more slowly under poor GPS. At 35 m that took `zero-speed` to 52.3%,
`kmh` to 68.5% and honest phones to 89.6%. The first is still poor: with 35 m of error, a slow car is hard to tell from one that
does stand.

`kestrel_bench traffic` on 500,000 segments, old and new side by side on a busy machine, first took 1,541 and 1,656 ns to match
a fix. The profile showed stalls where a track's motion was copied. Without that copy, three seeds took 1,449 / 1,443,
1,425 / 1,460 and 1,413 / 1,344 ns. These also have the release's other changes to traffic, such as the end of the roll call.

## Wrong guesses

- A slack for each step hid speeds in knots at one fix a second. It is now for each second.
- Believing a heading until it is disproved put a crawl on the wrong side after a change of owner, as credit is not sealed.
- Silent cars were first reported only once borne out, so those who had passed them before did not count, and parked cars
  were a jam of 725 s.

## A clock that is put back

The matcher took a fix far before a driver's newest, while that lay in the future, for a clock that was put right. A batch
that is sent again under a fast clock looks the same, and revived its jam. The rule is deleted. A later one [compares places](bugs/traffic-clock-put-back-mutes-driver.md).

## Vehicles

A [list of what is no car](hardening.md#vehicles) let `bike_courier` and `bicicleta` raise a car's 152 s to 550. Leaving out a
`sedan` loses data, but can be told to the operator, while counting a bicycle gives wrong answers that nobody is told of. So
the list is now of cars. A label is folded only in ASCII, as the usual folding made every Chinese label empty, and so a car's.

## Speed files

A file was stored as an operator's order, and replaced a jam of six minutes by 30 km/h. Always taking the slower of file and
probes would let one slow car, or a mere prior, beat the vendor. So the file gives way only to a jam, or to two cars at under
half its speed. The mark is in the override's blob. A node of 0.8.0 skips it and behaves as before, and a file that 0.8.0
loaded has none until it is loaded again.

## Drop-offs

An app that stops sending as its trip ends looks like a phone that reports only when it moves. At a drop-off that no probe passes, some three
cars always lay in line by chance, and made a jam. In a real line no car has passed an earlier one, so each such pass now takes away two of a car's joiners.
Of 20 drawn drop-offs with a car every 12 s, 13 were slowed by 45 s or more, and by up to 467 s. Now 2 are, by 90 s. The test's limit was set after seeing that.

On running clusters that only reduced it: 7 of 48 such roads were jammed, against 32 before, and the worst still answered 495 s for a trip of 152 s. 0.8.0 gave 153 s.

That rule counted only the cars that one had passed itself, so the first of three in line by chance escaped it. Now every passed car in the line
counts against all, and it takes four joiners. Of 200 drawn drop-offs with a car every 5 to 60 s, 70 were jammed, and now none is.
On a running cluster none of 72 roads was. But a standstill of fewer than six silent cars no longer shows, and one under a filter of 10 m,
sampled each second, was at times missing after 160 s, where it had been steady.

## A frozen gateway

A gateway that repeats each driver's last place with a new time added up to 1,200 s to a drawn road.

| Option | Verdict |
|---|---|
| Disbelieve a car that stops on the spot | Not built. It leaves the slow cars and those at lights, and loses a real halt between sparse fixes |
| Take every repeat with no speed for silence | Not built. Phones that pin their place are common, and their standstill would need six cars |
| Drop repeats once the place is starved | Too late: 7 of 10 scenes were still jammed |
| Drop them once nobody has moved there for 15 s (chosen) | None was, with a car every 3 s. A motorway with one every 6 s still was |

A repeat no longer dates a place. A speed of 0 is believed except at lights, as all of a place's cars may be in one standstill.
Nothing tells a frozen sender from a standstill while another sender's cars move nearby, until two of those pass.

## Coarse and old places

A leg shorter than GPS jitter counted as standing, and long stands are left out, so a slow car with vague or frequent fixes looked fast.
Such a leg is now driving if it and the car's recent speed are both over 3 m/s. A passage was also trusted only as far as its last leg, though
its error is spread over its whole length. Under an `accuracy` of 30 and a speed of 0, a delay of 184 s was answered as 130 to 145 s,
with the first change as 141 to 155, and with both as 158 to 169. Going by the recent speed alone made stops at a kerb slow their road.

A running cluster then still answered 174 to 237 s for 360 s at 18 km/h, and 226 to 370 s with four decimals: such a car is never sure to have driven.
Its passages now count while it keeps above 1.5 m/s. That gives 265 to 318 s and 357 to 408 s, so the second errs on the slow side.

The first place that is heard of a device may already be old, which made its first leg too fast. That leg is dropped if it beats free flow with no speedometer.

## A speed of 0 where a car was driving

A frozen gateway that sets its repeats' speed to 0 turned a free road of 152 s into 1,169. Taking such a fix for one with no speed (00fe660a) mended that. But a real
standstill was then lost after a restart and a map switch, in all four seeds of `MapSwitch.AStandstillOutlastsARestartOfItsOwnersAndASwitch`. So it was taken out again.

The speed now stands, and the matcher is as it was. The hold meter notes that a car's place has only been repeated since a fix that did not say it stood. Such reports
are dropped once nobody moves nearby, like repeats with no speed. Both tests pass. Cars that really stood when the gateway froze, away from mapped lights, still make a jam,
as those are the fixes of a standstill. A summary lacks the note, so a new owner that starts from one believes the repeats.
