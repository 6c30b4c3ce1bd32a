# A cut-off query node failed departures, and calls with `avoid` behind them

Status: fixed, probably by 242f974e. Found by a tester (a model) while testing 0.9.0. The tester's case passes now.

**Seen.** A cut-off node that held the whole map failed a departure after 3 s, and then a call with `avoid`.

**Cause.** The overrides' and weeks' blobs were fetched at a metric's first call, on the one thread that customizes.

**Fix.** `MetricBlobs` fetches them when a snapshot is staged, and keeps them.

**Test.** None of its own was found.
