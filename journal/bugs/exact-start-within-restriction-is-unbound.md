# A trip that starts within a restriction via ways can make its banned turn

Status: open. Found by reading the design (a model), and then shown by a test.

**Seen.** A car that starts on the via way may make the turn, even where it can only have come from the way that the restriction starts on.

**Cause.** Only [copies of the via ways](../import.md#restrictions-via-ways) lack the turn, and a trip starts on the original.

**Test.** `Restrictions.ViaWaysBindACarThatStartsOnThemAndCanHaveComeNoOtherWay` is an expected failure.
