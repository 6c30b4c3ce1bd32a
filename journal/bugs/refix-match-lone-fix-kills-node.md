# A trace with a lone fix beyond a silence crashed the node

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** OSRM's `match` ended the node with SIGSEGV, and `Match` gave an empty 200 in place of `not_found`.

**Cause.** The first fix of [the long gap](user-match-gives-up-in-long-gap.md) kept a lone fix as a run of its own. Every reader of a trip expects two marks in a run.

**Fix.** A lone fix is a stray again. The end that it leaves out is listed as a gap.

**Tests.** `LongSilence.IsAGapThoughNoRoadLeadsToTheLastFix`, and `traces_test`: `test_an_end_that_is_left_out_is_a_gap`.

**Cost.** Gaps have a new reason, `left_out`.
