# A batch of departures refused itself

Status: fixed for batches; open for single calls. Found by a tester (a model).

**Seen.** On an idle node with room for three slots, a batch of one trip at 48 half hours always got 429.

**Cause.** Its 16 lanes hold their metrics at once, and one lane's refusal failed the batch.

**Fix.** A refused call is put back, and the batch goes on in one lane. A call that is refused there is tried again for 4 s, since metrics that the batch itself has used may count as in steady use.

**Test.** `metric_memory_test`: `test_a_batch_of_departures_leaves_room_for_its_own_calls`. With matrices in place of routes it passed without the fix.

**Cost.** Such a batch is slower, and in a true overload it is refused up to 4 s later.

**Open.** One use of a part that is over 1 s old counts as steady use, which keeps the part for 3 s. So if the 48 calls come singly, and begin with slots that are still kept, 38 get 429 until that time is over. That is so without this fix and with no batch. It now fails the control of the tester's case, which follows the batches. Counting uses would mend it, and was not tried. It has no expected failure, as it shows only if the calls come within those 3 s.
