# Navigate remembers

**The problem.** Each call guessed again where on its route the driver was, and seven passes then overruled the guess. Each fix to one of them broke other calls. A call also forgot how its route was planned, so a `continueStraight` route was told to turn round, and every route was lost at a map update.

## The design

- **The token** (`token.proto`) holds the legs, `continueStraight`, the way out of a closure, the last fix and up to eight hypotheses. Segments are counted from the route's end, and hashes of its tails tie the token to it, so a caller may leave out what is passed. It is about 100 characters. Its checksum is no secret, so its legs are held against the stops and the map at each call.
- **The filter** (`route_filter.h`) takes one Viterbi step for each fix, over the nearest places on the route's straight pieces. No hypothesis moves back by more than a fix's error, or further than a car drives at the roads' free flow. Being off the route, a stray fix and a fix from before the route are states of the same search.
- **A caller without a token** gets the same filter over the last five fixes of its trail. Nothing names its start or its made stops, so `course.cc` still reads signs of those from the route's shape: a needless spur, a turn that is not in use, a segment driven twice. That is what remains of `stops_made.cc`. The signs are costs that the filter weighs once, and no longer rules that overrule it.
- **A map update.** The driver is found on the old map. What is left of the route is found road by road with `find_road`, joined by the new map's own turns, and starts afresh with a new token. `segmentsPassed` is then 0, so a caller of 0.10.0, which goes on sending the old segments, is still answered rightly.
- Tokens, `legs` and carrying over wait for feature level 3, as a node of 0.10.0 refuses fields that it does not know. The filter does not wait.

## Measured

`tests/query/drives_test.cc` drives random routes with all profiles and up to two stops. The constants were chosen on 600 seeds on Porto and Malta. These figures are of 2,000 other seeds, on those and on Monaco, which was kept out. Each is the calls over 120 m wrong in 10,000, before and after, on the same drives. A column has about 610,000, 300,000 and 310,000 calls a row, and an eighth of that at 32 s.

| Scene | With a token | With a trail | A lone fix |
|---|---|---|---|
| Clean | 50, 0.6 | 20, 16 | 78, 77 |
| 5% of the ways closed before planning | 50, 0.4 | 17, 13 | 87, 87 |
| Closed after planning | 33, 0.3 | 13, 9 | 53, 54 |
| A fifth of the replies lost | 43, 0.1 | 19, 14 | 67, 68 |
| A call every 32 s | 48, 7 | 21, 13 | 73, 71 |
| Fixes with no times | 43, 0.6 | 12, 11 | 73, 72 |
| One fix in 23 a stray | 62, 7 | 40, 24 | 84, 73 |

The trail column used eight fixes. With 16, its first two rows were 15 and 13.

- With a token, false `off_route` went from 62 to 0 in the clean scene and from 34,029 to 189 among strays, and false `closed` from 5 to 0 under closures.
- Closures ahead that were missed went from 16 to 0 with a token and from 14 to 0 with a lone fix. With a trail there are 2, as before.
- Under closures, calls that failed with `not_found` went from 172 to 0 with a token, from 43 to 0 with a trail and from 129 to 3 with a lone fix. Those three are not traced.
- With a lone fix, all wrong answers together were 1% more than before in two scenes. [Lone fixes](#lone-fixes) has what became of that.
- A wrong turn shows after 8 s in the median on Porto and Malta, and 16 s on Monaco, as before.
- What is left with a token is mostly a driver who waits at the start, with 10 m of error, beside a later part of the route.
- CPU for a call, in µs before and after, on a busy machine: 60 and 52 with a token, 47 and 41 with a lone fix, and 71 and 74 with a trail.
- With 0.1% of Porto's ways changed, 498 of 500 routes across the city are carried over, and with 5%, 104. No route was lost that is planned anew along the same nodes.

## Four faults of the first filter

The first version was worse than 0.10.0 for a caller with a trail and no token in three scenes, and it kept some of that release's failures. The causes were found on the 2,000 seeds above, so these figures are not of held-out drives. `kHardDrives` keeps a drive or more of each kind.

| Fault | 0.10.0 | First | Now | Cause and cure |
|---|---|---|---|---|
| A stop is dropped 50 m early: too long (Porto and Malta) | 410 | 852 | 359 | The sign of a made stop could only choose among hypotheses, and the trail had ruled out the way back. The sign now carries a hypothesis across its stop. Doing so only on the stop's own road left 471, and from 50 m before that road 359 |
| The same: false `closed` | 2 | 18 | 0 | The driver was left before a turn that only a stop allows |
| A fresh route is called `off_route` (Porto and Malta) | 0 | 8 | 0 | `Route` may set off against the car's heading, which then counted against the start. A driver who would be given this very start now has not left the route |
| A closure is missed | 2 | 6 | 2 | A later pass beyond the closure fitted slightly better. It must now win by a cost of 2. In the two calls that are left it wins by 5 and 7 |
| `not_found` with a token | 172 | 11 | 0 | All 11 drivers stood on a closed road, where the last attempt, from the driver's place on the route, was not made. It now is, if the route's own turns are open |

On 1,000 fresh seeds on all three maps, with a trail, the first filter and the present one give 780 and 436 calls too long at early stops, 21 and 0 false `closed` there, and 6 and 0 fresh routes `off_route`. Both miss a closure in 3 of 148,177 calls, so the margin gained nothing on those seeds.

The margin for closures has a price that the drives do not score: a driver who is past a road that has since closed, and beside an earlier pass, can be told `closed`. That is the safe side, as the reply has the best route.

## Lone fixes

Wrong answers come in runs, so the drive is the unit of chance, and not the call. On 6,000 fresh seeds on each of three maps, the two scenes had 82 ± 93 and 45 ± 56 more wrong answers than 0.10.0's 4,683 and 7,463. So the 1% was chance.
Nearly all errors of both versions put the driver on the first pass over a road that is driven both ways. Two kinds of evidence had gone unused:

- **A spur shows a made stop if the route could have turned round at any junction on it,** and not only at its foot. Alone, this removes 11% of the wrong answers.
- **A heading at a walking pace,** from 0.5 m/s on, now chooses among passes that fit about equally well. Alone, it removes 14%. The simulated headings are as good at that pace as at any other, so real phones will gain less.

These are of 2,000 other seeds on each map, from 900000 on, and 1,000 for the trail's last five rows. Each pair is the wrong answers of 0.10.0 and now, without 0.10.0's needless changes of straight routes.

| Scene | A lone fix | With a trail |
|---|---|---|
| Clean | 2,677, 2,080 | 608, 406 |
| Closed before planning | 2,789, 1,965 | 640, 381 |
| A call every 32 s | 320, 248 | 69, 51 |
| Lost replies | 2,424, 1,933 | |
| Closed after planning | 1,718, 1,229 | 277, 188 |
| Strays | 20,603, 17,229 | 10,036, 2,854 |
| Wrong headings | 3,586, 2,954 | 423, 223 |
| Early stops | 3,918, 3,075 | 1,193, 591 |
| Before a wrong turn | 148, 89 | 6, 9 |

With a lone fix, none of the 13 scenes is worse. Among the kinds of error, *too short* rose in some, as from 337 to 376 in the clean scene, where *too long* fell from 2,307 to 1,675.
With a token, 14 of 626,585 clean calls are wrong, and 48 of 607,878 under closures.

A call with a trail took 7% more instructions than in 0.10.0. It now follows five fixes, not eight, and builds no trees of segments, so it takes 2% fewer. That costs 5% more wrong answers in the clean scene, and 42% more among strays.
A call with a token takes 12% fewer instructions than in 0.10.0, and one with a lone fix about 5% less time.

On a map in parts, the call waits for the roads along the route on both maps, as it does for those at its points. No node may have the old map any more, so it waits for at most a second or half of its deadline, and then answers `other_map`.

## The fix after a stray

A tester (a model) drove 200 routes in San Francisco for each interval, with 4% of the fixes about 200 m off in half of them. A sound fix just after such a stray was often called `off_route`, which 0.10.0 did not do.
The filter took the way from the stray back to the road for the car's heading, so the fix did not face along the route. The strays of `Drives` lie so far off that they mostly hid this.
Now the movement gives no heading while the likeliest place on the route holds the last fix for a stray.

| False `off_route` at sound fixes | 0.10.0 | Before | Now |
|---|---|---|---|
| With a trail, a fix every 2 s, of 1,440 | 0 | 21 | 0 |
| Every 5 s, of 1,437 | 0 | 11 | 4 |
| With a token, every 2 s, of 21,289 | | 73 | 11 |
| Every 5 s, of 8,969 | | 22 | 8 |

On 1,000 seeds from 700000 in Porto and Malta, wrong answers with a trail among strays fell from 1,573 to 1,394. The clean scene, closures, wrong headings and wrong turns did not change.
One kind is left. Within 100 m of a route's start, a stray whose nearest road is the route's first segment is taken for a driver who sets off from there.

## Tried, and wrong guesses

| Idea | Result |
|---|---|
| Without a token, favour places near the first segment, as most callers leave out what is passed | 255 too long for 199 before, and 205 without it. A caller's segments stay stuck at a U-turn, so the way back is as likely there |
| Use `fixes_of`, which drops fixes whose times fall | After a step of the clock it kept the old fixes and dropped the new: 1,949 false `off_route` in 114,000 calls. The filter now takes such a step as one with no time |
| Let the off-route state compete freely | A run of poor fixes made it win: 113 false reports for 4. A fix that lies on the route and faces along it now rules it out |
| Judge a wrong turn by distance and the reported heading alone | It showed after 12 to 16 s. Taking the movement for a heading brought 8 to 12 s |
| Let a trail outweigh the start that `Route` would give | 10 fewer calls too long, and 15 more new routes too short, which is the worse error |
| All 16 fixes of a trail | 88 µs for 71 before. Eight take 74, and 5% more of their calls are wrong |

## What cannot be mended without a token

A driver who has made a stop in the street where the trip began sends the very call of one who must go on to that street's end to turn round. `NavigateAfterTurningRound.OnlyTheTokenTellsThatDriverFromOneWhoIsOnTheWayToTheEndOfTheStreet` shows it. The first pass is taken, which hides no closure.
