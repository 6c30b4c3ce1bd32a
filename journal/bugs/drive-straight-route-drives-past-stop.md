# With `continueStraight`, a route made its stop on the way back

Status: fixed. Found by a tester (a model).

**Seen.** A stop lay 100 m into a dead end. The line passed it after 39 s, but the first leg took 169 s.

**Cause.** Both passes tie in total, and the first in the list won.

**Fix.** A tie goes to the least sum of the times to the stops.

**Test.** `Placing.ARouteThatGoesStraightMakesItsStopAtTheFirstPass`.

**Cost.** During an upgrade, an old node may split the same total into other legs.
