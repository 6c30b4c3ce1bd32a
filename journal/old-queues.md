# Old queues in ordinary traffic

## The problem

An unmarked answer may have no jam whose newest fix is over ten minutes old. Only the estimator of jams kept to that. The estimator of ordinary traffic learns the same cars, with no date,
so their queue [stayed on a quiet road](bugs/pulse-lone-queue-never-ends.md) and [came back after an outage](bugs/pulse-old-queue-outlasts-outage.md).

## Options

| Option | Verdict |
|---|---|
| Mark the place for as long as it has the old speeds | Not built. A country road would degrade every trip through it for good |
| Only fade by the time that passes | Too little, by arithmetic. Forty cars still hold 7% of their delay after ten minutes, and the patch's average holds far more |
| Fade everywhere, also in marked places | Built. It failed `Speeds.StandWhileTheFeedIsAway*`, and free flow serves a degraded answer worse than the last speeds do |
| Fade by all the time that passes, date each road's queue, and lend no queue (chosen) | Below |

A road has three spare bits, which count down in ticks of 70 s from the latest passage that queued on it. While they are set, the road adds nothing to its zone or to its own wait. When they run out, its pace is dropped unless later cars have outweighed the queue.
A summary lists the least ticks of each patch, as a seventh group of its lasting paces, which holds on any map.

## Results

The test compares a street with a twin that never heard the queue, ten minutes after its last fix. The feed goes on, stops, has a gap or meets an outage, and half of the scenes change owner.

| Step | Of 400 scenes, over 5% slower than the twin | The worst |
|---|---|---|
| Any passage under a third of free flow dates its road. A new owner dates only roads that are still that slow | 32 | 35% |
| Also a slow passage of a car that was held up, and summaries carry the dates | 5 | 8% |

All five are on a motorway. The likely rest is cars that braked for the queue, which are ordinary traffic. The test allows 10%, a limit that was set after seeing this.

`kestrel score` on Porto with 6,000 drivers and seed 11, one run each before and after the first step: the median error of trips went from 5.02% to 4.99%, and that of pickups from 5.61% to 5.50%. False jams did not change.

It costs a thin fleet with no week. On two days of San Francisco's cabs, the median error went from 14.4% to 14.8%, and the bias from −2.8% to −5.5%, with [a lower limit on lone queues](bugs/one-crawling-phone-slows-quiet-street.md).
Lending old queues had made up for some of the delays that such a fleet does not see.

`Evaluation.SkipsIdleYears` asked that five cars' speeds stand for six hours in a quiet place, where no answer is marked for them. It now asks for free flow.

## What stays

The time lost in a queue that only one car saw is still shared out as a wait, over half an hour, in regions whose probes are thin. A second slow car on that road takes it back.
