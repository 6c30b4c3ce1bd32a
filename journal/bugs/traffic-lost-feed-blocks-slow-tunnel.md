# A lost feed blocked an open tunnel with slow traffic

Status: fixed. Found by a tester (a model) while trying to break [the fix for blocked tunnels](traffic-jam-between-sparse-fixes-unseen.md).
That fix caused it, and no release had it.

**How it showed.** Cars drove through at 20 km/h, and the place's feed stopped. The delay rose from about 230 s to 445 s or more.

**Cause.** Cars that fall silent together were told by a crossing's time at free flow. Slow ones are spread over longer.

**Fix.** That time is reckoned at the least speed at which a car counts. No tunnel is taken to be blocked while its place's feed is missing.

**Test.** `Tunnels.AFeedThatFailsBlocksNoneInWhichCarsAreSlow`.

**Cost.** A blocked tunnel can show later, by two thirds of a crossing's time.
