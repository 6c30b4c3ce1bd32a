# Large JSON bodies held up matching calls

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Sixteen callers each sent a JSON `Matrix` of 12 MB to a node with one thread. The slowest matching call took 290 to 840 ms.

**Cause.** Only a `Batch` was decoded in turn, at the lower priority. Other queries were decoded on the connection's thread.

**Fix.** All go through `Front::decode`. A single query is decoded at once up to 1 MiB, so that a matching call with trails waits behind no batch. The slowest matching call now took 53 to 104 ms.

**Test.** `limits_test`: `test_a_large_body_is_decoded_on_a_thread_that_gives_way_to_matching_calls`.

**Cost.** A query of over 1 MiB waits for its turn twice.
