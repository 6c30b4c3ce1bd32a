# A garage shortly before a tunnel blocked the free tunnel

Status: fixed. Found by a tester (a model) while trying to break [the fix for blocked tunnels](traffic-jam-between-sparse-fixes-unseen.md),
which caused it. No release had it.

**How it showed.** Cars slowed to 5 m/s and fell silent 30 to 170 m before a free tunnel that a probe drove every few minutes. It got 286
to 542 s of delay.

**Cause.** Any last fix within 15 s of free flow before the mouth counted as a car inside.

**Fix.** It must lie within 10 s of the mouth, and the car must have kept to 60% of free flow.

**Test.** `Tunnels.NorDoCarsThatTurnIntoAGarageBeforeIt`.

**Cost.** With fixes over 10 s apart, only some cars count, so a blocked tunnel shows later. Cars that enter it slowly do not count.
