# A lone call that ran out of time was refused for "too many different metrics"

Status: fixed. Found by a tester (a model).

**Seen.** Of 100 cold departures with a deadline of 5 ms, asked one at a time, 8 to 10 got `resource_exhausted`. That counts as shed load, and tells clients that the node is overloaded.

**Cause.** Two timers fire at the call's deadline, one on the call's loop and one in the metric keeper. The keeper's gave the error of a full queue, and it came first if the call's loop was busy.

**Fix.** Both give `metric_is_late()`. It costs nothing.

**Test.** `Engine.AMetricThatIsLateIsNoSignOfOverload`.
