# A stray first fix was billed as a jump

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** 65 of 401 real trips grew by the straight line from one stray first fix.

**Cause.** As for [the crash](refix-match-lone-fix-kills-node.md): the lone fix was kept.

**Fix.** It is left out again. A stray that a car could have driven from by road, in the time given, is still driven from, as in 0.9.0, and listed as a `no_fixes` gap.

**Tests.** `LongSilence.IsAGapThoughNoRoadLeadsToTheLastFix`.

**Cost.** None was seen.
