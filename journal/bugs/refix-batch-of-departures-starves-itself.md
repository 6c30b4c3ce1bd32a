# A batch of departures refused itself

Status: fixed. Found by a tester (a model).

**Seen.** On an idle node with room for three slots, a batch of one trip at 48 half hours always got 429.

**Cause.** Its 16 lanes hold their metrics at once, and one lane's refusal failed the batch.

**Fix.** A refused call is put back, and the batch goes on in one lane. A call that is refused there is tried again for 4 s, since metrics that the batch itself has used may count as in steady use.

**Test.** `metric_memory_test`: `test_a_batch_of_departures_leaves_room_for_its_own_calls`. With matrices in place of routes it passed without the fix.

**Cost.** Such a batch is slower, and in a true overload it is refused up to 4 s later.

**Single calls.** One use of a part that was over 1 s old counted as steady use, which kept the part for 3 s. So if the 48 calls came singly, and began with slots that were still kept, 38 got 429. Use is now steady once it has gone on for over a second with no pause of 3 s, and all 48 are answered. The test is `MetricCacheTest.OneCallAfterARestIsNoSteadyUse`.
