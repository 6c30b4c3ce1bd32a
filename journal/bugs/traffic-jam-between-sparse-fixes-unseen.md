# A jam in a tunnel, or under fixes far apart, never showed

Status: partly fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A delay of 278 s was answered as 0, and as fresh, in a tunnel and with a fix every 90 s.

**Cause.** A gap of over 75 s began a new track, and the time across it was thrown away.

**Fix.** If a car is heard again within 10 minutes further along the same road, the gap is a slow part of a spell or a
passage, unless two others drove through meanwhile. A place whose fixes mostly come that far apart does not count as
fresh, since they say nothing of ordinary speeds or of turns.

**Test.** `BrokenFeed.AQueueShowsUnderFixesThatAreFarApart`, `BrokenFeed.AQueueInATunnelShowsUntilItEnds`,
`BrokenFeed.FixesThatAreFarApartDoNotKeepAPlaceFresh`, and `BrokenFeed.DriversWhoSwitchOffForABreakMakeNoJam` for the
other side.

**On the way.** At first the cars ahead seemed to overtake each bridged gap, whose times are only shares of the whole.

**A blocked tunnel** said nothing until its cars came out. `Tunnels` now counts the cars that fall silent at a tunnel that the map
has. It is blocked once three are overdue and nobody who entered later has got through, and it costs what the first has lost so far.
The three must have entered over a longer time than a crossing takes, since a feed that fails silences all who are inside at once.
It must be 100 m long and end in its region. The tests are `Tunnels.*`.

Cars must also have been getting through at an eighth of the rate at which they now vanish. Without that, two of Malta's tunnels at
which SUMO's trips end were blocked, and false jams on other roads rose from 0.13% to 0.15%.

That jam shows after about five minutes, as a driver is missed only after 2 to 4. In a long tunnel it takes five times a free crossing,
and its cars are awaited for that much longer. Its delay is at most 10 minutes, but for very long tunnels. A new owner goes on with the cars that are already missed.

At first, tunnels with a turn underground were left out, and cars were awaited for only 10 minutes. A car that leaves by a turn is heard again or counts as
[one that went into a garage](traffic-garage-blocks-free-tunnel.md), so the first rule could go. On 200 random streets with tunnels of 1.2 to 3 km, missed
answers in a blockage fell from 81% to 12%, and false ones beside a garage went from 0.3% to 0.5%. The tests are
`Tunnels.OneThatTakesMinutesToCrossShowsItsBlockage`, `AndSoDoesOneWithATurnUnderground` and `ButNotBecauseItsCarsTakeThatTurn`.

Two more blockages did not show. One lay beyond a turn that other probes kept taking, since passers were counted only at the mouth. They are now counted after each turn too,
and only the rest of the tunnel is blocked. The other was in a tunnel that takes over five minutes to cross, where ten minutes of delay are no jam, or is over 5 km long, where
no crossing was measured. A blockage there now costs 2.2 crossings, and a car that comes out after over 10 minutes is no longer awaited. Gaps of up to 25 km count if they are mostly underground.

These are wrong answers on 100 random streets of each kind, with seeds on which nothing was tuned. Half had a change of owner. Long tunnels took 220 to 440 s to cross.

| World | Before | After |
|---|---|---|
| Blocked beyond a turn | 96.9% | 6.9% |
| Blocked before it | 7.4% | 6.0% |
| A queue beyond it is overstated | 0.4% | 0.9% |
| Free, with a turn, a garage and rare probes | 0.3% | 0.9% |
| The same, and probes now take only the turn | 0.4% | 9.2% |
| Long, and blocked | 87.1% | 3.3% |
| Long, and slow traffic is overstated | 0% | 0.5% |
| Seven other kinds | 0 to 8.4% | the same |

`bench/judge` with seed 88211 on Malta gave the same table before and after. The fifth row is the cost. Those are [the fixes of a blockage](traffic-garage-blocks-free-tunnel.md), as in a tunnel with no turn, and the next probe that gets through ends it.
The tests are `Tunnels.ABlockageShowsBeyondATurnThatOthersTake`, `ABlockageShowsInOneThatTakesOverFiveMinutesToCross`, `AndInOneOfSixKilometres` and `ButSlowTrafficInSuchAOneIsNoBlockage`.
A tunnel that takes over 10 minutes to cross in free flow has no known passers, so it is never blocked.

A tester (a model) found that this blocked a free tunnel after one change of owner, with 560 to 850 s for a true 147 s. The cars that a new owner awaits have no names, so those that
came out by the turn stayed overdue. A later car that takes the turn now clears them, unless they had been silent for three times as long as it at the change. So a blockage beyond
a turn that takes minutes may have to be learnt again. Six kinds of street above, each with a change of owner, were wrong as often as before. The test is `Tunnels.NorIfTheyAreStillInItWhenTheOwnerChanges`.

**Impossible.** Where the map has no tunnel, those are the fixes of cars that drive into a garage.
`Twins.CarsThatFallSilentWhereTheMapHasNoTunnelAreNoJam` builds both worlds. No jam is the safer answer, or every depot would be
one. `BrokenFeed.ABlockedTunnelShows`, whose map has no tunnel, is expected to fail.

**Left.** With a fix every 90 to 120 s a
long queue is overstated about twice and outlasts its end by up to six minutes, and one of 100 m is mostly missed. Such a
place is degraded after ten minutes. The fix first caused [jams after a jump of the clock](traffic-clock-jump-makes-jams.md).
`BrokenFeed.AndIsNotOverstatedUnderThem` is expected to fail.

**Failed attempt.** The time of a gap into or out of a queue is spread over its whole way, most of which may be free. It was put only on the
stretch that the car's speed in the queue explains, and half as much again. On 300 random streets with a fix every 90 to 120 s and untuned seeds, answers of over
1.5 times the delay fell from 49.6% to 41.0%, and in stop and go from 46.3% to 42.0%. But those of under half rose from 3.6% to 4.4%, and from 8.8% to 9.0%. It was undone.

**Verdict.** An unmapped tunnel is proved impossible, and the attempt at sparse fixes failed. The wait in a mapped tunnel is partly fixed: [a busy one shows sooner](../late-jams.md#blocked-tunnels), though not in two minutes.
The tests are `Tunnels.ABusyOneShowsItsBlockageInFourMinutesWheneverThatBegins` and `ButCarsWhoseFixesComeLateAreNotOverdue`. That costs 8 bytes a driver, and 2.4% more cache misses a probe.

**Rate.** This is an error of the estimate, which [the families](../jam-families.md) `blocked-tunnel`, `slow-tunnel` and `very-sparse-fixes` measure.

## In two minutes

In 0.11.1 most blockages show within two minutes of their third probe. What held them back was the rule that overdue cars must have entered over 95 s, as a feed that fails silences all who are inside at once.
A car is missed only after 75 s, so that took nearly three minutes. But a car that is heard to drive up to the mouth shows at once that the feed is alive, and the spread now reaches to the latest such car.

These are 200 worlds of each family from seed 500,000.

| Variant | `blocked-tunnel` shown | `slow-tunnel` shown | `tunnel-garage` overstated |
|---|---|---|---|
| Before | 7.6% | 17.5% | 0.2% |
| A chance of 0.003 in place of one in a million | 18.3% | 22.7% | 0.3% |
| Or the cars that drive up | 46.2% | 33.5% | 0.3% |
| Both (chosen) | 77.7% | 55.7% | 0.3% |
| And overdue at twice the free crossing, not three times | 82.2% | 63.9% | 0.3% |

The last row blocked a free tunnel after a change of owner. With no limit on its delay, the chosen one overstated a slow tunnel whose sender stalled, so this proof gives at most 90 s, or 2.2 crossings. It must also ignore the passers whom a new owner only presumes.
The test is `Tunnels.AndInTwoMinutesOfItsThirdProbeIfCarsHadBeenGettingThrough`.
