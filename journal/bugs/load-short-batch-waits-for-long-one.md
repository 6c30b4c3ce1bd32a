# A short batch waited for another caller's long one, just to be decoded

Status: fixed, and never released. Found by a tester (a model) while testing [decoding in turn](../failures-in-calm.md#decoding-in-turn).

**Seen.** Beside another caller's batch of 10,000 routes, a batch of four matching calls took 2 ms in a body of 19 KB, and 300 ms in one of 50 KB. By reading, a balancer's short try (`Kestrel-Only-Small`) also waited its turn only to be refused.

**Cause.** Every large body whose first call looked like a matching call was decoded in the lane of batches, whether or not it would run there.

**Fix.** A body goes there only if `is_surely_round` has walked through it, and found that it is a large batch with no large call. It would wait in that lane anyway. All other bodies are decoded as in 0.11.0. The tester's batch takes 2 ms again.

Not built: counting only the calls, which would still hold up a batch of many wide matching calls; and taking the speed-up out, which would bring back the failures of `Place` that it cured.

**Test.** `Glance.TakesABatchForARoundOnlyIfItWillRunAmongTheBatches` compares the walk with the lane of the decoded batch, on random batches at each limit. It fails with the old rule.

**Cost.** The walk takes a serving thread 87 µs for 100 calls of 50 drivers with hints, which is a fifth of what the generated code takes to decode them. Rounds in JSON, in bodies of over 2 MiB, or with any call that has several targets or is a route are again decoded at once, ahead of `Place`. What that costs them was not measured apart.
