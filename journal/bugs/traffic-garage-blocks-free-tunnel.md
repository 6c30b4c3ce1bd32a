# A garage shortly before a tunnel blocked the free tunnel

Status: partly fixed. What is left has no test, as such scenes are now [judged by real trips](../real-trips.md).
Found by a tester (a model) while trying to break [the fix for blocked tunnels](traffic-jam-between-sparse-fixes-unseen.md),
which caused it. No release had it.

**How it showed.** Cars slowed to 5 m/s and fell silent 30 to 170 m before a free tunnel that a probe drove every few minutes. It got 286
to 542 s of delay.

**Cause.** Any last fix within 15 s of free flow before the mouth counted as a car inside.

**Fix.** It must lie within 10 s of the mouth, and the car must have kept to 60% of free flow.

A second tester (a model) still got up to 543 s on 30 km/h roads and with fixes 10 to 30 s apart, where the last fix does not show the car
braking. So cars that others have got past are now remembered. A tunnel is blocked only if cars vanish over twice as often as they did while others
got through.

A third tester (a model) still got 543 and 326 s in 2 of 7 garage scenes on real nodes, with fixes 15 and 30 s apart. That second fix also hid a real
blockage beside a garage, in 14 of 60 replays. Both came from a rate that was taken from the last three cars.

**Third fix.** Cars that vanished are counted as passers are, in a sum that fades over 400 s. The run of overdue cars must also have under a 1.5%
chance, given the two counts. So two passers no longer vouch for a tunnel at which others vanished. None of the 60 blockages is hidden.

These are wrong answers on 200 random streets of each kind, with seeds on which nothing was tuned. Tunnels were 200 to 800 m long, at 30 to 100 km/h,
with a fix every 2 to 15 s. Probes came at random, every 8 to 400 s, and a garage took one every 20 to 160 s. "After" includes
[the fix for slow queues](traffic-lost-feed-clears-tunnel-queue.md).

| World | Before | After |
|---|---|---|
| Free, with a garage | 1.6% | 0.2% |
| Free, the third tester's scenes | 10.0% | 0.3% |
| Free, and a garage opens | 3.1% | 1.7% |
| Free, with a garage, and probes stop driving the tunnel | 9.9% | 10.9% |
| Blocked | 17.9% | 17.3% |
| Blocked, with a garage | 33.1% | 24.0% |

The rule for blocked tunnels stays. Without it the first four rows are 0% and the last two 100%, for as long as a blockage lasts. A false one ends
with the next probe that gets through.

The first fix's rule on speed could then go. It had hidden every blockage in traffic at 40 to 55% of free flow: missed answers fell from 99.8% to 5.1%. With a garage
that cars brake for, false ones stayed as they were, and missed ones went from 15.5% to 16.5%. `Tunnels.ABlockageShowsInHeavyTraffic` tests that.

**The third fix hid a blockage where only two or three rare probes had got through.** A tester (a model) found that while trying to break it. The table's figures presumed
0.2 cars to have vanished before any is seen to, and that is now 0.04. On 100 streets of each kind, the first two rows rose from 0.3 and 0.2% to 1.1%, and missed answers with a probe
every 100 to 150 s fell from 49% to 46%. `Tunnels.AlsoWhereOnlyTwoRareProbesHadGotThrough` tests it. If one car had also vanished among those few, the blockage is still hidden, and
`AndOneHadSwitchedOffAtItsMouth` is expected to fail. Those are the counts of the third tester's free tunnels.

**Fourth fix.** With a probe every 100 s or more, three were seldom overdue within 10 minutes, so a blockage showed late and flickered. Cars are now remembered for 30 minutes.
Those older than 10 count while a later one is still awaited, if the whole run has under a 0.15% chance. These are 150 streets of each kind, on new seeds:

| World | Before | After |
|---|---|---|
| Blocked, with a probe every 100 to 150 s | 46.4% | 27.5% |
| The same, and one had switched off at the mouth | 59.6% | 47.8% |
| Blocked | 15.6% | 13.1% |
| Blocked, and 1.2 to 3 km long | 11.8% | 8.5% |
| Blocked, with a garage | 20.9% | 21.3% |
| Free, and probes stop driving the tunnel beside a garage | 13.6% | 13.2% |
| Free after a blockage, and no more probes come | 17.9% | 18.6% |
| Eight other kinds with no blockage | 0 to 2.8% | at most 0.1 points more |

`Tunnels.AndStaysThoughProbesAreTooRareForThreeToBeAwaitedAtOnce` tests it. It does not reach `AndOneHadSwitchedOffAtItsMouth`, whose run has a chance of 3% even
after eight cars. Forgiving one vanished car passed that test, but doubled the false blockages in the third tester's scenes, from 0.9% to 2.0%.
Counting old cars at the usual 1.5% doubled them beside a garage with rare probes, from 2.0% to 4.1%.

**The fourth fix blocked free tunnels that had been busy.** A tester (a model) found that while trying to break it: after ten passers in two minutes, three phones that
went off at the mouth within 30 minutes gave 541 s of delay. Old cars now count only where the passers were rare too, about one in 80 s at most.
`Tunnels.ButRarePhonesThatGoOffDoNotBlockOneThatWasBusy` tests it. On 100 new streets of each kind, that cost 2.9, 1.9 and 0.8 points in the first three rows above.

**Impossible.** A garage that begins to fill as probes stop driving the tunnel gives the fixes of a blockage.
`Twins.AFlowThatStopsComingOutOfATunnelIsBlockedAndNotInAGarage` builds both worlds. The rest of the table is chance: with few probes, a run of cars
into the garage looks like a blockage, and a blockage like such a run.

**Failed attempts.** A chance of 0.3% cut the fourth row by almost half, but missed 30% in the last. Asking for twice as many passers halved the third row,
but hid blockages in a feed that was a few minutes old, and a new owner then gave other verdicts.

**Tests.** `Tunnels.NorDoCarsThatTurnIntoAGarageBeforeIt`, `NorDoCarsThatAreLastHeardAtSpeedBeforeTheGarage`, `NorDoCarsWhoseFixesAreTooFarApartToShowThemBraking`
and `ButRareProbesThatComeAtRandomSeldomBlockIt`. For the opposite case, `ButABlockageShowsBesideSuchAGarage`, `AndAlsoIfTheGarageTakesNearlyAsManyProbes` and
`AndIfCarsComeAtRandom`. `NorDoesAGarageThatFillsOnlyAfterTheLastPasser` is expected to fail.

**Cost.** With fixes over 10 s apart, only some cars count, so a blocked tunnel shows later. Cars that crawl into it are left to the rules for any jam.
Seals keep the nameless times of cars that vanished in the 10 minutes before the last passer, and for 30 minutes those of cars that vanished after it.

**Verdict.** A garage that fills as probes stop driving through is proved impossible. Runs by chance were tried, and that failed.
