# A departure that could never fit failed its whole batch

Status: fixed. Found by a tester (a model), in code that was never released.

**Seen.** One call that was too wide for `--metric-memory` gave its batch 429. The other calls got no result, and nothing said which was at fault.

**Cause.** `BatchJob` took every failure to get a metric for one that a retry could mend.

**Fix.** A refusal with no time to retry is that call's result, also in another node's share.

**Test.** `metric_memory_test`.

**Cost.** A result has no field for that time, and 0.9.0 gives overloads as results. So below feature level 2, such a result in another node's share still fails the batch.
