# A step back in a switch that merges regions makes a quiet town older

Status: fixed. Found by a model, testing [an earlier fix](seed-small-step-back-looks-young.md), which caused it.

**Seen.** One of four towns had had no fix for 20 s. All clocks went back 5 to 8 s after `map switch` to a map of one region. With a step of 700 s, that town was 695 s too old and degraded until the run ended 70 s later. With 30 s it was 26 s too old. That showed in 4 runs of 4, and not without the merge or the step, or with the step 10 s before the order.

**Cause.** This is by reading. `inherited_step_back_ms` gives the merged region one step, though its sources' times may be by different calendars.

**Why it stays.** No fix was tried. Without the earlier fix, the town is too young instead, by 4 to 5 s and once by 28 s, which is worse.

**Test.** There is none.

**Since then.** With [one time](../one-time.md), all sources of a merged region have dates by one clock, and `inherited_step_back_ms` is gone. `OneTime` switches maps under steps.
