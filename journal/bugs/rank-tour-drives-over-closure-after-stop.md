# Navigate missed a closure just after a stop with a dwell

Status: fixed. Found by a tester (a model).

**Seen.** The street by which a tour left its stop was closed. `current` had no problem, and a time through that street.

**Cause.** A leg that starts at offset 0 of a segment makes no turn onto it. The check of the way on from a stop was switched off for tours, as it used the barriers of the wrong time.

**Fix.** Each planned leg is checked with `allows_leaving` under its own metric, [as a plain route's are](rank-dropped-stop-hides-closure.md).

**Test.** `Tours.GetTheAdviceOfTheRouteWithNoDwells`, on random towns.

**Cost.** None that shows.
