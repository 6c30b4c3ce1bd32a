# Some jams do not show in two minutes

Status: open, after attempts that failed. Found by `kestrel score` in SUMO's worlds.

**Seen.** 2% to 21% of a run's jams are late or never show, and 8% of all.

**A further attempt.** [A second design of the sums](../jam-sums.md#the-second-design) showed 95.0% of Malta's jams in time, for 93.0%, but made times to a pickup worse under a dense fleet. It is not served.

**Cause.** In over half, fewer than two probes had yet lost the time. [Late jams](../late-jams.md) sorts the rest.

**Failed attempts.** That entry has about thirty changes and three fits. Each either gained next to nothing or made more false jams.

**Test.** `PlainJams.AQueueShowsInTwoMinutesOfItsThirdProbeHoweverRareTheyAre` is an expected failure, for one of the causes.

**Rate.** This is an error of the estimate, which [the families](../jam-families.md) `crawl`, `standstill` and `stop-and-go` measure.
