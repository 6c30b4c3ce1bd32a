# Some jams do not show in two minutes

Status: open, though 0.11.1 has about a quarter fewer late jams. Found by `kestrel score` in SUMO's worlds.

**Seen.** 2% to 21% of a run's jams are late or never show, and 8% of all.

**Cause.** In over half, fewer than two probes had yet lost the time. [Late jams](../late-jams.md) sorts the rest.

**Failed attempts.** That entry has about thirty changes and three fits. Each either gained next to nothing or made more false jams.

**Partly fixed.** [The sums](../jam-sums.md#the-sums-that-are-served) guess a delay as soon as two drivers have lost time. On new seeds of Malta 95.7% now show in time, for 94.2%, and false jams rose from 0.22% to 0.24%. The tests are `YoungJams.*`.

**Test.** `PlainJams.AQueueShowsInTwoMinutesOfItsThirdProbeHoweverRareTheyAre` is an expected failure, for one of the causes.

**Rate.** This is an error of the estimate, which [the families](../jam-families.md) `crawl`, `standstill` and `stop-and-go` measure.
