# Navigate gave a lone fix the wrong pass, and did not say that it was in doubt

Status: open, but marked. Found by a reviewer (a model) in the known issues.

**Seen.** With no `progress` and no trail, about 6 answers in 1,000 are over 120 m wrong, nearly all on a road that the route drives twice. [An arrival can be missed](exact-navigate-misses-arrival.md) in the same way. Nothing in the reply told these from sure answers.

**Cause.** Two drivers on different passes send the very same call, so [no answer is right for both](../navigate.md#what-cannot-be-mended-without-a-token).

**What was done.** From feature level 4 on, `current.ambiguous` is true if a place over 100 m away along the route costs at most 2 more than the likeliest. These are the 201,814 lone fixes of 2,000 clean drives from seed 900000 in each of Porto and Malta, of which 1,140 are wrong:

| Margin | Wrong and marked | Right and marked |
|---|---|---|
| 1 | 997 | 1,393 |
| 2 | 1,061 | 1,912 |
| 4 | 1,063 | 6,134 |

With that margin, 82 of 172 wrong answers with a trail are marked, and 4 of 8 with a token. So are 0.2% of their right ones.

**Tests.** `Drives` asks that three in four wrong answers to a lone fix are marked, and under one in 40 of all. `Trails.NavigateTakesADriverJustPastTheDestinationForArrivedWithNoTrail` is still an expected failure, and its answer is marked.

**Cost.** One field in the reply.
