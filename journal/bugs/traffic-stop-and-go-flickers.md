# Stop and go was missed, or overstated fivefold

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Waves at a quarter to a fifth of free flow gave 20 to 1,226 s, where the truth was a steady 200 to
450 s.

**Cause.** A spell ended at any roll that brought its pace under 7, so each stop was a spell of its own, too slow for
ordinary traffic and too short for a queue.

**Fix.** The pace is now 4 under good GPS, and the queue is bounded by what its cars lost.

**Test.** `PlainJams.StopAndGoHasASteadyDelay`.

**Failed attempts.** A pace of 3 failed `Jams.ClearWithinTwoMinutes`. A pace of 4 under poor GPS too was not kept, as 3
there had joined ordinary stops downtown.

**Limit.** A roll of over 200 m still ends a spell.

**Verdict.** Tried and failed. [Slower easing off](../late-jams.md#constants-and-rules) raised the answers that show a lasting jam from 89.1% to 90.3%, with 7% to 14% more false jams. Rolls of up to 400 m pass the tests of queues, but were not scored.

**Expected failures.** In `PlainJams.StopAndGoWithLongRollsHasASteadyDelayToo`, cars stand and roll for 60 s in turn, and the delay swings from 62 to 494 s. In `StopAndGoWithLongerRollsStillShows` they do so for 90 s. The delay is then at most 13 s, though every car loses over 170 s.
