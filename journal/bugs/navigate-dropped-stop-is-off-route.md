# A driver at the start who drops a stop can be off the route

Status: open. Found by a random test on more seeds than usual.

**Seen.** For one route of about 100,000 in random towns, `Navigate` says `off_route` to a driver at its very start, once the first stop is dropped. Nothing is closed. The route starts at the end of a segment, and has two stops at one junction.

**Cause.** It has not been traced.

**Test.** Seed 157 of `Progress.AClosedRoadAheadShowsWhetherItsStopIsKeptOrDropped` is expected to fail.
