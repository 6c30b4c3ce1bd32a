# Takeovers with only a summary

## The problem

A region's new owner has only a summary if it has no follower and no whole state: under a large fleet after a power cut, across builds, and
in a map switch. In a replay of 0.10.0 it lost 48% of the jammed segments and invented as many. That replay had no planted jams.

## The score

`kestrel_bench takeovers MAP` drives a simulated fleet for 750 s, with jams planted from 300 to 630 s. At 340, 450 and 600 s each region's owner is
both copied whole and restarted from its stored summary, and the two get the same fixes. By default nothing is replayed first, as in the busiest
regions. The same file was compiled against 0.10.0. All tuning was on Malta.

**Most of the disagreement is about false jams.** With none planted, both owners call about 450 segments of Porto jammed, and those come and go.
As a control, a new owner got the whole state and missed one fix of each driver. On Malta it lost 9% of the jams after 30 s and invented 7%.

## What was missing

Malta, 0.3 drivers a segment, seed 1. These are the shares of jammed segments that were lost and invented after 30 s.

| The new owner has | Lost | Invented |
|---|---|---|
| 0.10.0's summary | 20% | 25% |
| That, and the whole estimator of jams | 20% | 21% |
| That summary, and all tracks | 2% | 7% |
| Everything but the tracks' meters of hold-ups | 16% | 19% |
| Everything but each device's learned error | 6% | 13% |

So the fault lay in the tracks, and not in the jams. A track's sums hold no place, so a summary can have them (`traffic/track_summary.h`).

| Step | Lost | Invented | Kept |
|---|---|---|---|
| Each device's trust, and each slow car's meters | 14.3% | 22.3% | Yes |
| Each jam's age | 14.5% | 21.5% | Yes |
| The leg between the two owners' fixes, guessed from their speeds | 12.5% | 21.5% | Yes |
| A road with ordinary evidence is presumed to have had a passer | 14.2% | 16.9% | Yes |
| The floor's cars, the passers of every held car's segment, and the way that fast cars face | 12.4% | 17.0% | Yes |
| Holding every jam for 11 s, or allowing no new one for 10 s | No change | No change | No |
| Both for 20 s | No change | No change | No. At 15 s it lacked 54 planted segments, against 12 |
| Starting a held car's track at its place in the queue | 1.7 points less | 0.6 less | No. It took 45 lines, and gained nothing at 60 s |
| Saving every road's passers | 0.4 less | 3.8 less | No. The presumed passer does as well, with no bytes |

**The plan was one rule: hold the last seal's jams until there is evidence, and invent none.** It changes nothing once its time is up, and meanwhile hides
jams that are forming. So jams are held only where their cars are unknown: after probes were lost, or from evidence with no held cars. Those were two
timers, and are now one. The spells of `KEV2` and `KEV3` are no longer read, as that rule covers their jams. Guessing jams from a seal's speeds stays,
since a seal between two checkpoints does not list its jams.

## On other maps

These have 0.2 drivers a segment, and are one world each. Each cell has 0.10.0 and then this design, 30 s after the takeover. They are from before the floor followed turns.

| | Lost | Invented | Planted segments lost | Off by a factor of two | Trips' error, less the old owner's |
|---|---|---|---|---|---|
| San Francisco, seed 9001 | 18.5, 12.4% | 24.9, 18.4% | 5.7, 3.1% | 1,105, 763 | -0.3, -0.7 points |
| The same, with 8 s replayed | 16.7, 10.7% | 21.1, 13.3% | 5.5, 2.8% | 963, 603 | 0.3, -0.3 |
| Porto, seed 9002 | 18.1, 9.0% | 20.1, 13.7% | 5.1, 2.5% | 395, 241 | 0.2, 0.4 |
| Porto with no jams, seed 9003 | 45.3, 25.9% | 60.6, 42.0% | | 280, 169 | 0.0, 0.0 |

**One measure was worse.** After 60 s, the segments that are over twice as slow as the truth exceeded the old owner's by 190, 97, 69 and 48 in those rows. For
0.10.0 that was 133, 144, -5 and 33, as it lost false jams about as often as it invented them. The excess is 5 to 14% of the old owner's count with planted jams, and 19% with none.
It comes from cars that were driving at the takeover and must be found anew, since it goes when only their tracks are kept. Making those under poor
GPS drive 60 or 160 m before they count as traffic did not help, nor did telling every moving car which way it faced. A driver's last place would, but a summary may not have that.

**Cost.** A summary is 54 to 63% larger, which is about 16 bytes a driver every 30 s.

## The excess was real: lost passers

On ten fresh worlds the excess after 60 s was four to five times that of 0.10.0. Counting both owners' observations showed why. In its first minute, the new one lacked as many sure passes
as come in 17 s. The junction that a car crossed between the two owners' fixes gave no pass, the segment on which it was found gave only a doubtful one, and a car that stood at a light gave none.
0.10.0 lacks them too, but it also forgets what its slow cars had shown, and the two faults cancel in this count.

A summary now has each car's speed and its time since the last junction. From those and the way that it faced, the new owner goes on with its pass, or infers the one that it has just ended. That recovers nine tenths of them.
These are the extra segments that were over twice too slow on Malta, summed over three worlds. The noise is about 15.

| | 15 s | 30 s | 60 s | 90 s | Kept |
|---|---|---|---|---|---|
| Before | 69 | 78 | 81 | 45 | |
| Going on with the pass in progress | 65 | 63 | 65 | 29 | Yes |
| Starting a bare phone's track at its last speed | 75 | 52 | 75 | 44 | Yes |
| Both, and the pass that has just ended | 49 | 24 | 35 | 14 | Yes |
| Presuming two passers, or that each road's line was driven | 69 | 74 to 78 | 78 to 81 | 43 to 45 | No |
| Telling fast cars which way they face | 66 | 71 | 74 | 36 | No |
| No guessed leg for a car that was not slow | 55 | 66 | 80 | 32 | No. It lost more planted jams |
| A replay of 8 s, with none of these | 23 | 12 | 38 | 16 | Where there is one already |

The first form took a car that had just joined from a side street to have come along the main road, in 1 of 40 scenes. So an inferred pass must have taken a likely time.

These are means for each world, on worlds that chose nothing. Each cell has 0.10.0, the design before, and now. The standard errors are 5 to 10 in Porto and 10 to 25 in San Francisco.

| | 15 s | 30 s | 60 s | 90 s | 150 s |
|---|---|---|---|---|---|
| Porto, 6 worlds | 51, 52, 31 | 52, 61, 42 | **14, 68, 44** | 38, 45, 26 | 24, 18, 7 |
| San Francisco, 4 worlds | 126, 155, 101 | 136, 157, 87 | **44, 176, 101** | 43, 84, 25 | 32, -1, -12 |
| Porto with no jams, 4 worlds: 0.10.0 and now | 22, 12 | 37, 20 | 27, 16 | 31, 19 | 26, 2 |

**At 60 s with planted jams it is still worse.** In Porto all of that comes from the takeover at 600 s, whose jams clear 30 s before they are judged. Over six worlds, 0.10.0 then has 99 fewer such segments than an owner that goes on, and this design has 97 more.
For the other two takeovers the sums are 183 and 165. The likely reason is that 0.10.0 gains there by forgetting true jams. It lost 25 planted segments a world at that time, for 13 now.
A trip's error exceeds the old owner's by about as much in both, as a mean over the five times: 0.16 and 0.20 points in Porto, and 0.47 and 0.37 in San Francisco.

With `jam-families --lose-owners`, on 600 worlds, no rate for tunnels, kerbs or parked cars is worse than 0.10.0's by two standard errors. The nearest is a blocked tunnel's overstated answers, at 3.0% for 2.6%, each ±0.2.
Those for a frozen gateway with a speed of 0 fell from 31% to 12%.

**The steady owner has more false jams than 0.10.0's in these worlds.** It has 19% more segments that are over twice too slow in San Francisco, and 7% more in Porto. That is [the floor](jam-floor.md#on-any-way-that-a-car-can-drive).
In one world it had 1,461, or 1,421 with no roads beside, 1,325 with no guesses at junctions, and 1,212 with no floor. Trips' error was 24.1 to 24.2% in all four.

**Time.** Making, encoding and packing Porto's summaries for 36,700 drivers took 38 to 49 ms of CPU in 0.10.0, and 76 to 85 ms with the tracks. Following those drivers for the 30 s between two checkpoints takes about 500 ms.
`bench/counts` makes a summary every 5 s, six times as often as a node, and a probe there rose to 11,763 instructions and 79.8 misses. Reserving the list of drivers, and finding the minutes and the compass point without division or search, gave 11,614 and 76.8.
Filling each driver in place gained nothing that showed. Two shortcuts in the matcher, for a search's survivors and a spot's position, took off 75 more. It is now 11,546 and 77.2, which is 4.7% and 4.5% over the budget, where 5% is allowed.

A summary also lists the named gateways that are frozen, since a new owner has seen none of their cars stop dead.

## The floor

A summary has the floor's own cars, and each driver's meter of lost time. Both cross a map switch. The floor had rebuilt its cars from the spells, which a
car on a very slow street may not have. A car that halted between two owners' fixes was often put on the other side of its road, so a summary now tells
which way a fast car faced, for 65 s.

`SummaryTakeover.ThreeCarsThatHaveStoodForNinetySecondsMakeSixtyOfDelay` changes owners and maps while three cars halt, and again afterwards. Of 1,200 seeds, 357 and 361 fail.
In each, a phone gives no speed and a fix every 13 or 14 s, and the owner changes between each two of its fixes, four times and twice, just as it halts. With no place kept, nothing shows that it stood then.
So its loss is counted 30 to 50 s short, and the delay comes 140 and 135 s after the halt. The test allows 130 s, and the promise 210 s. More takeovers would make it later still, so the guarantee leaves out a driver who slows in the very seconds of one.

A summary of 0.10.0 has no floor. On real nodes, cars that had halted before their owner was upgraded got none of its delay, and the manual now says so.

## A phone's clock that is put back

A summary has every third of a driver's marks, without the hash of the place. So a new owner hears such a phone again within about 75 s. If the step is a whole
number of the phone's intervals, its fixes have exactly the times of a batch that is sent again, and only an earlier place could tell the two apart.
A summary may have none. The owner then takes them for repeats, which is the safe side: they make no place fresh.
