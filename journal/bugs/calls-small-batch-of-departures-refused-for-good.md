# A small batch of departures was refused for good on an idle node

Status: fixed. Found by a tester (a model).

**Seen.** With room for ten slots, one trip at 48 half hours was answered. A batch of the first 20 then got 429 on all seven tries, also after 20 idle seconds.

**Cause.** The batch first used the slots that were kept, and that one use counted as steady for 3 s. A small call has only 2.7 s to wait for room, and each retry used the same slots again.

**Fix.** That for single calls in [refix-batch-of-departures-starves-itself](refix-batch-of-departures-starves-itself.md): one use is not steady. All seven tries are answered.

**Test.** `MetricCacheTest.OneCallAfterARestIsNoSteadyUse`.

**Limit.** A batch that is repeated every second does use its slots steadily, and they do not all fit. About one such repeat in seven got 429, and each time the retry was answered. That is no bug: the manual promises `resource_exhausted` once metrics in steady use fill `--metric-memory`. Dropping them instead would let one batch have every other caller's slots made again and again.
