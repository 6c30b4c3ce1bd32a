# A long red light showed as a standstill in every cycle

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A red of 75 or 90 s on a busy road added up to 470 s.

**Cause.** Many cars that had each stood for 60 s summed to "three that stood for longer than at any light".

**Fix.** Cars that only stand make no jam until two have stood for over 100 s. A queue before lights in which nobody has
been held for longer, and most have not moved up, costs at most its longest wait.

**Test.** `PlainJams.ARedLightNeverCostsMoreThanItsRed`, and `PlainJams.AStandstillBeforeLightsShowsInTwoMinutes` for
the other side.

**Cost.** A standstill off the motorways shows after about 100 s, where it often took 30 to 60. A red of
over 100 s still looks like one. [Bounds on the model](../measured-bounds.md) has the cost and what else was tried.

**Verdict.** A red of over 100 s is proved impossible: until it ends, it has [the fixes of a blocked road](traffic-kerb-stops-show-as-standstill.md).
