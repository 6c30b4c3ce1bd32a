# Explaining a trace's faults in the search

## The problem

`Match` deleted fixes by thresholds before its search saw them: spikes, runs of strays, stray ends, frozen places and stands. The search could not undo that, and
the confidence knew nothing of it. Two strays at the start put half of Porto's real fares over 500 m off, and a quarter had neither a gap nor a low confidence. Each new
rule broke another case, as the files on [strays](bugs/fare-two-stray-fixes-are-billed.md) and [frozen phones](bugs/bill-frozen-phone-loses-end.md) tell.

## Options

| Option | Result |
|---|---|
| More thresholds | Four rounds of them had not converged |
| A chain of true fixes that is blind to roads, in front of the search | It mended the middle, and made the start worse: 334 of 527 fares off, against 261 |
| Strays as hypotheses within the beam | Already there for single fixes. All hypotheses share one estimate of speed, which a stray spoils, so it cannot do runs |
| **Chains of true fixes, each with a beam of its own** | Chosen |

## The design

An explanation is a chain of true fixes. For each reading, `match/explanation.cc` keeps the cheapest chains that end in it, each with its own hypotheses, speed and
receiver. The lineage forks, so any chain can be followed on. What a chain passes over is charged by `match/odds.cc`:

- **Strays** cost an entry, a little for each second, and the logarithm of each step, as a fix that lands anywhere is less likely than one that a drive explains.
- **A freeze** passes over the repeats of a place for a small fixed cost. Its rival is a stand at that place, which has to pay for a start that is too fast.
- **A stand** is a running model of GPS error around a middle, in `match/stand.h`. It gains on driving at each fix, as it allows for fewer places.
- **A skip of the clock** and **a missing road** are links with their own costs. A drive pays for a speed that its roads do not allow.

The invariant: a rival that changes the length by over 2% and 50 m lowers the confidence by its chance, and so to under 0.8 if that is one in five. It may be another chain, or other roads within the chain.
Such a chain is also listed as `disputed` if it changes the length by over 300 m.

`leaps.cc`, both spike rules and `fold_stands` are gone from `Match`. Version 5 of placing used two of them, so `fifth_rule.cc` keeps those for old snapshots.

## Results

The costs were set on the even rows of Porto's trips, and on simulated trips of seed 1. These are the odd rows. Each version is scored against its own match with no
fault, on the trips for which that has no gap: 263 for 0.10.0, and 245 now. At this size, 1.6% means 0.6% to 4.1% with 95% confidence.

| Fault | Over 500 m off, 0.10.0 | Now | Simulated in Malta, 0.10.0 | Now |
|---|---|---|---|---|
| One stray, 0.2 to 2 km off | 0.4% | 0.0% | 0.0% | 0.5% |
| Two strays, 0.5 to 1 km off | 38.0% | 0.4% | 31.7% | 0.8% |
| Eight strays, 2 to 3 km off | 77.6% | 1.6% | 70.9% | 5.1% |
| Two strays at the start | 53.6% | 1.6% | 38.0% | 0.3% |
| Two strays at the end | 31.2% | 0.4% | 33.0% | 0.6% |
| Frozen before the last fix | 35.0% | 1.6% | 50.8% | 2.0% |
| Frozen on the way, for 1 to 3 minutes | 1.2% | 0.8% | 8.7% | 7.6% |
| A new place only every 90 s | 4.6% | 3.2% | 10.7% | 11.0% |
| A clock that skips a minute | 1.5% | 1.2% | 1.5% | 4.1% |
| Times in whole minutes | 0.8% | 0.0% | 0.0% | 0.3% |
| The same, with two far strays | 98.9% | 0.0% | 94.6% | 0.8% |
| No times | 0.4% | 0.4% | 0.0% | 0.3% |
| The same, with two far strays | 2.3% | 0.0% | 0.3% | 0.3% |

In Malta the yardstick is the true length. There most of what is left after a freeze or a long run of strays is a way that no fix shows. Nearly every such fare has a gap.

On 15,000 simulated trips with no such fault, on three maps at five intervals, the fair share fell by 0.3 points. Of the 496 real trips, 30 changed by over 200 m and 2%: 14 towards 1.04 times the line through their fixes,
and 16 away. 87.1% are in one piece, down from 89.5%, and 5.8% are far shorter than that line, up from 5.4%. Those that were read lose an end near a road that the map lacks.

With a confidence of 0.8, 83% or more of simulated trips are fair at up to 30 s between fixes. At 60 s that was 62% to 75%, so a step's time now adds to the doubt. Only 50 of 3,000 such
trips still get 0.8, and 42 of those are fair.

| µs a fix, in three runs by turns | 4 s | 15 s | 60 s | Real trips | The same, kept to roads |
|---|---|---|---|---|---|
| 0.10.0 | 4.0 to 4.7 | 9.8 to 10.9 | 69 to 75 | 17.4 to 20.0 | 13.2 to 14.8 |
| Now | 4.3 to 5.2 | 9.7 to 11.4 | 47 to 59 | 14.2 to 17.7 | 12.9 to 15.8 |

## What failed, and wrong guesses

- **A stand that set its own error** swallowed slow driving, and fair trips at 4 s fell from 97% to 77%. It now pays for any error beyond what the receiver has learned.
- **Strays that buy time.** A chain could take one stray for true, and pass over true fixes until there was time to drive there. That left 8% of starts wrong.
  A run now pays for the longer of its two steps, out and back, which brought it under 1%.
- **A flat cost of 24 for a jump** made it cheaper to drop the first ten fixes than to cross a missing road. It is now 9 and the step's scatter.
- **Driving round a missing road** while passing over the fixes on it made 2.4% of real trips far too long. A way that is 300 m longer than the line through those fixes is now a jump.
- **Trying every open chain** took 490 µs a fix on real trips, against 17, as each tried the same long search after a drive off the map. Chains now remember what their roads cost,
  only two may search over strays for one reading, and a backward pass with no roads spares the readings that have no future. That came to 20 µs. Keeping the thread's pieces of road between calls brought it to 14.
- **Undeclared errors of 25 m** made the first fixes seem strays, as the receiver learns slowly. It now starts from the distance of nine fixes to their nearest roads. Trusting that fully cost a point at 30 s.
- **Cheaper strays at an end** for any length of run cut true ends beyond a skip of the clock, in 5% of such trips. Only a brief run is cheaper now, and a long one is dearer.
- **The limit on work** counted only the pieces that a search left in its queue, so 20,000 random places in a square kilometre took 16 s. It counts all of them now, and refuses those in 5 s.

## What other traces showed

The results above are of the first form. Traces of other kinds then showed three faults in it.

- **A run of strays could never end.** A chain that passes over strays has not yet paid for the way back, so after a wait twelve such chains filled the open list, and the one that had come
  back was dropped at once. A car that waited and then crossed something that the map lacks lost all the rest of its trip. Of 288 such drives, with crossings of 0.5 to 150 km, 156 were over 1 km short.
  Now the way back and the step after it are always tried, and none is.
- **One chain for each reading was short-sighted.** After a turn in the road, passing over one more fix was always cheaper than paying for the turn, though passing over all of them was not.
  Up to three chains that came in different ways now stay open until the next reading. Alone, that took skips that are over 500 m off from 61 of 1,760 to 36. A discount for a short, lone skip did most of the rest.
- **False speeds and headings.** The filter learns to disbelieve them only along true fixes. With speeds in km/h, 38% of 150 fares were over 500 m off (19% in 0.10.0), at 1.8 ms a fix.
  A whole trace can be judged at once, so `readings.cc` drops what most steps contradict. None is that far off now, at 11 µs.

These simulated trips are of seed 902 on three maps, and the changes were tuned on seed 501. A fault is added to 1,779 trips with a fix every 15 s, of which half turn round.

| Trips | 0.10.0 | First form | Now |
|---|---|---|---|
| Not within 2% or 50 m, of 4,500 with no fault added, at 4 s | 113 | 130 | 124 |
| The same at 15 s, and at 30 s | 389, 837 | 388, 842 | 382, 839 |
| With a gap, of 2,700 with no outlier or tunnel, at 4 s and at 15 s | 10, 9 | 54, 90 | 47, 84 |
| Over 500 m off: a clock that skips a minute | 26 | 64 | 21 |
| Eight strays, 2 to 3 km off | 1,253 | 65 | 68 |
| The same eight fixes simply missing | 66 | 63 | 64 |
| Eight strays, 0.3 to 1 km off | 1,144 | 117 | 118 |
| Three strays at the start, 0.3 to 1 km off | 1,779 | 241 | 188 |

So far strays cost no more than a silence as long: what is left is a way that no fix shows. Real trips have skips too, so 32 of the 496 now list `no_fixes`, up from 14, and 86.7% are in one piece.
In three runs by turns on a busy machine, a fix took 4.7 to 5.6 µs at 4 s (0.10.0: 3.4 to 4.7), 8.6 to 10.6 at 15 s (7.9 to 10.2), and 16.1 to 16.4 on real trips (17.5 to 19.4). The profile at 4 s has no single cause.

What failed:

- **More time for a skip, or no vague fixes after one,** seemed the likely cure, and took only 3 of the 61 away. The first is kept.
- **A discount for any lone skip** let eight near strays pose as a skip and a drive back: 207 fares were off, against 148. The car must now be seen to drive on both sides.
- **Judging a stand by its own chain's GPS error** let that error grow, so parked cars wandered.

## Sound drives, parked cars and rival roads

The second form still did worse than 0.10.0 where nothing was wrong: it listed needless gaps, drove parked cars about, and took more CPU at 4 s. Printing each option's cost for the failing traces showed these causes.

| Cause | Cure |
|---|---|
| While the empty chain led, as it does when the first fixes scatter widely, the known GPS error was 0. Every stand then cost infinitely much, and died without a sign | The claimed error stands in. This alone took parked cars with fresh error from 22 of 600 over 50 m to 6 |
| A stand knew only error that drifts, and paid for ever for an error above the one that it began with | It weighs fresh error too, and that charge fades after 90 s. A stand from the first fix starts at its middle |
| Stands swallowed slow driving at 4 s. The way out of one then seemed too fast, and true fixes were passed over | A stand costs 9, not 6 |
| The search's costs for turns were weighed in full against those of faults, so strays beat a turn in the road | They count by 0.85, and turning round costs 7, not 8. From 8 s between fixes, one may be vague again |
| A brisk start from lights passed for a skip of the clock | A skip costs 17, not 14, and needs a line of 350 m |
| Any rival with a chance of 0.1 was listed, though four in five of those fares were right | It needs 0.2 and 300 m. The others only lower the confidence |

Two ways that meet on a piece or a segment now leave a *contest* on the winner: the differences in cost and in length since the first fix. The contests along the final path are rivals like any other.
At 30 s between fixes, a confidence of 0.8 is now right in 90% of trips, against 85% in 0.10.0. Fewer trips have it: 58% for 88%.

The costs were set on seeds 11 and 4242. The figures below are of seed 8080 on three maps, with both versions linked into one program, on the same traces. Each pair is 0.10.0 and now.

| Trips | At 4 s | At 15 s | At 30 s | At 60 s |
|---|---|---|---|---|
| No fault, of 3,600: not within 2% or 50 m | 41, 41 | 201, 191 | 626, 629 | 1,304, 1,342 |
| The same: with a gap | 13, 14 | 8, 4 | 266, 271 | All |
| Outliers or a tunnel, of 2,400: not within 2% or 50 m | 108, 104 | 338, 313 | 526, 518 | 1,037, 1,041 |
| Parked with fresh error, of 600: over 50 m | 52, 5 | 53, 1 | | |
| Parked with drifting error | 36, 19 | 29, 7 | | |

On seed 31337, 10 and 16 of the 7,200 faultless trips at 4 and 15 s list a gap, so over both seeds it is 31 and 34. On the tuning seed the second form had 100 of 3,600. At 60 s two other seeds gave 1 fewer and 16 more unfair trips than 0.10.0.
Of 3,000 real fares in San Francisco, 51 differ by over 500 m between the versions, and 26 of those are now nearer to 1.12 times the line through their fixes. Of the 496 real trips in Porto, 163 list a gap (0.10.0: 136), of which about 27 are for a skip of the clock or a silence.

In three runs by turns at 4 s, a fix took 4.34 to 4.43 µs (0.10.0: 4.34 to 4.80). A car whose fix lies ahead no longer tries to turn round, and a stand opens only before a short step. Sparser fixes take 7% to 25% less than in 0.10.0.
A parked car takes more: 2 µs a fix at 4 s, against 0.8, which is still half of what a moving one takes.

What failed:

- **Dearer strays** did not remove the needless gaps (73 for 69), and lost a third more of the trips with outliers.
- **Fresh error that costs nothing for its size** swallowed short drives at 15 s: 160 unfair trips for 108.
- **Listing a dispute only where the winner leaves a fix out** hid a doubtful start that is billed, which is where a rider most needs the gap.
- **A cost for slow roads across a long gap,** to favour the fastest way, made it cheaper not to drive at all. With that offset, it gained nothing: 3.9% over 500 m off after eight strays, for 3.7%.
- **Dearer vague fixes after a long gap** helped simulated trips (a new place every 90 s: 8.9% for 10.6%), and harmed San Francisco's real ones (10.3% far from their line, for 9.1%). The real ones decided.

The target of 3% is missed on simulated trips where a fault hides minutes of the way. An oracle that knows the car's true places on both sides, and the very traffic by which its driver chose, is over 500 m off for 2.6% of the trips with eight fixes hidden,
and for 3.9% with a freeze of 1 to 3 minutes. `Match` knows neither, and has 4.7% and 5.4%. So over half of that error cannot be mended, and the rest is open.

## What cannot be told apart

- A phone that freezes while its car drives off and comes back sends the same fixes as one that holds the place of a car that waits. The wait is billed, and from two minutes on it is listed as `same_place`.
- A parked car whose phone repeats a far place for long enough to drive there and back sends the same fixes as a round trip with a phone that holds each place. The trip is billed, with a `no_fixes` gap each way.
- With no times, a round trip that has fixes only at its two ends sends the same fixes as a parked car with strays. Nothing is billed, with an `off_road` gap.
