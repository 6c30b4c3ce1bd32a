# One caller's gzipped batches hold up another's matching calls

Status: fixed. Found by a tester (a model).

**Seen.** Beside 48 workers whose batches inflated to 6 MB, and were nearly all refused, 11 of 142 matching calls took over 300 ms.

**Cause.** A body was inflated on its connection's thread, before the caller's limit was checked.

**Fix.** The limit is checked first, for gRPC too. A query that inflates to over 256 KiB is inflated on a thread of low priority. Then none of 543 calls was late.

**Test.** `Callers.ACallBeyondItsLimitIsRefusedBeforeItIsInflated` and `Callers.ALargeQueryIsInflatedWhileItsLoopAnswersOthers`.

**Cost and wrong turns.** Each server has one more thread, and such a query has its first 256 KiB inflated twice. That thread serves callers in the order of arrival, and not by their shares. A compressed gRPC call can no longer be turned away before it is inflated, as a compressed HTTP/2 call never could. Pushes are still inflated on their connection's thread, as one thread could not keep up with an ingest node's. Inflating in `Exchange::decode` was considered, but ranking and relaying read the body before that.
