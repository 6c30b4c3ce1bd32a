# A garage shortly before a tunnel blocked the free tunnel

Status: partly fixed. Found by a tester (a model) while trying to break [the fix for blocked tunnels](traffic-jam-between-sparse-fixes-unseen.md),
which caused it. No release had it.

**How it showed.** Cars slowed to 5 m/s and fell silent 30 to 170 m before a free tunnel that a probe drove every few minutes. It got 286
to 542 s of delay.

**Cause.** Any last fix within 15 s of free flow before the mouth counted as a car inside.

**Fix.** It must lie within 10 s of the mouth, and the car must have kept to 60% of free flow.

A second tester (a model) still got up to 543 s on 30 km/h roads and with fixes 10 to 30 s apart, where the last fix does not show the car
braking. So cars that others have got past are now remembered. A tunnel is blocked only if cars vanish over twice as often as they did while others
got through.

**What stays.** A third tester (a model) still got 543 and 326 s in 2 of 7 garage scenes on real nodes, with fixes 15 and 30 s apart. So does a garage
that begins to fill only after the last probe has got through, as its fixes are those of a blockage. The fix for blocked tunnels stays all the same:
without it, every trip is sent into a real blockage for as long as that lasts, while this ends with the next probe that gets through.

The second fix also hides a real blockage beside a garage, in 14 of 60 replays, since a rate from three cars is noisy and too high. It stays, because
0.6.0 showed no blockage at all, and had no such false jam.

**Tests.** `Tunnels.NorDoCarsThatTurnIntoAGarageBeforeIt`, `NorDoCarsThatAreLastHeardAtSpeedBeforeTheGarage`, and `ButABlockageShowsBesideSuchAGarage`
for the opposite case. `NorDoesAGarageThatFillsOnlyAfterTheLastPasser` and `AndAlsoIfTheGarageTakesNearlyAsManyProbes` are expected to fail.

**Cost.** With fixes over 10 s apart, only some cars count, so a blocked tunnel shows later. Cars that enter it slowly do not count.
Seals keep the nameless times of cars that vanished in the 10 minutes before the last passer.
