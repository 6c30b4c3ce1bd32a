# Large JSON bodies hold up matching calls

Status: open. Found by a tester (a model) while testing 0.9.0.

**Seen.** Sixteen callers each sent a JSON `Matrix` of 12 MB to a node with one thread. The slowest matching call took 290 to 540 ms. In 0.10.0, on crowded cores, it took 410 to 840 ms, and 70 to 150 ms with the same matrices in a `Batch`.

**Cause.** Only `serve_batches` goes through `Front::decode`, which decodes large bodies in turn, at the lower priority. `serve_query` decodes on the connection's thread.

**Fix.** None was tried.

**Way round.** Wrap a large call in a `Batch`.

**Test.** It has no test. The tester's case measures delays on a real clock.
