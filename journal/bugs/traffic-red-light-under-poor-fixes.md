# A red light could show as a standstill under poor fixes that are far apart and have no speed

Status: partly fixed. Found in replays by an engineer (a model) while trying [standstills under such fixes](traffic-noisy-standstill-fades.md).
It is older than that fix.

**How it showed.** With 25 m of error, a fix every 15 s and neither speed nor accuracy, a red light of 90 s now and then added several
hundred seconds, and at most 1,897 s. With a fix every 4 or 10 s and 15 to 35 m of error, up to 2% of answers added over 100 s.

**Cause.** A line costs no more than its cars have waited, if its first car is at a light and fewer than two creep. GPS error put that one
car past the light, or made two of sixteen seem to creep.

**Fix.** The first car may be six of its errors past the light, and under a quarter of the cars may seem to creep.

These are the streets with any wrong answer, of 300 random ones of each kind, and in brackets the share of answers. Phones had no speed, a fix every 4
to 30 s and 15 to 35 m of error.

| World | Before | After |
|---|---|---|
| A red light adds 30 s more than it lasts | 39 (0.2%) | 9 (under 0.05%) |
| A moving queue at the light is missed | 103 (15.4%) | 103 (15.4%) |
| A standstill at the light is missed | 115 (11.2%) | 122 (11.3%) |
| One that reaches back across the light is missed | 99 (9.5%) | 105 (9.5%) |

`bench/judge` with seed 77101 on Porto and Malta, with this and the fixes for tunnels and ramps: in 13 of its 14 runs the same share of jams showed
within 120 s, and in one it went from 92% to 91%. False jams did not rise in any.

**Failed attempts.** Taking a phone with over 20 m of error never to move up helped with a fix every 4 s, and is kept. With one every
15 s it changed nothing. Learning a phone's error up to four times as fast left 1 of 150 lights wrong, but missed 22% of answers in moving queues in place of 15%.

**Tests.** `PlainJams.NorIfTheyPutItsFirstCarPastTheLight`. In `NorDoesItUnderPoorOnesThatAreFarApart` the delay fell from 439 to 101 s. Its limit of 90 s is
still expected to fail.

**Cost.** A standstill whose first car is just past a light counts for no more than its wait in the first 100 s, as one at the light does.

**Verdict.** Tried and failed, and not proved impossible. [A refit and looser constants](../late-jams.md#refitting) left the expected failure too.

**Rate.** This is an error of the estimate, which [the families](../jam-families.md) `poor-gps-jam` and `poor-gps-light` measure.
