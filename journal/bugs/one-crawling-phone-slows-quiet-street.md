# One crawling phone slows a quiet street

**Status:** halved in 0.11.1, and still open. The family `one-liar` of `kestrel_bench jam-families` showed it.

**Cause.** Where probes are thin, the time lost in a queue that only one car saw is shared out as waits on the roads nearby. An earlier guess blamed the limit on a lone car's pace, wrongly.

| Variant | Answers overstated in 600 worlds, % | Cabs' median error, % | Their bias, % |
|---|---|---|---|
| 0.11.0 | 12.5 | 14.4 | −2.8 |
| With [old queues](../old-queues.md) dated | 10.1 | 14.8 | −5.5 |
| And a lone car's pace at most 1.5, not 2.5 | 9.8 | | |
| Or no lone queues at all | 1.6 | 15.2 | −7.0 |
| Or at most 30 s of a lone queue on each road, not 180 | 5.7 | 14.8 | −5.7 |
| Or 40 s (chosen) | 6.2 | 14.8 | −5.5 |

The cabs are two days of San Francisco's hired cabs from the Exploratorium's Cabspotting, through `kestrel evaluate`, with 6,455 trips compared and one run each.
The last two rows also take a lone queue back only for a second car that was slow, where any second car did before.

The limit of 30 s failed `Speeds.QueuesThatOnlyOneCarSees*`. Dropping lone queues would nearly end the bug, but makes a real thin fleet's answers worse, so it was not chosen.

**Test.** `OldQueues.OneCrawlingPhoneAddsLittleToAQuietStreet` has it as an expected failure.
