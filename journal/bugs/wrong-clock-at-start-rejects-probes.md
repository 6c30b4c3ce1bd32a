# A node that started with a wrong clock rejected good probes

Status: fixed. Found by a tester (a model) while restarting one ingest node of three with a wrong clock.

**Seen.** In 5 of 6 starts the node rejected every probe for 0.2 to 0.3 s, in replies that no sender repeats.

**Cause.** It first asked for its peers' clocks before the store had named them, and next 500 ms later. The store took batches sooner.

**Fix.** It asks as soon as it knows the peers. Until it has read most clocks, it refuses a batch with `unavailable` unless at least half
of the probes lie within 30 s of its own.

**Test.** `OneWrongClock.RejectsNoProbeWhileItsNodeStarts`.

**Cost.** For a moment after a start, a batch of late probes is refused and must be sent again.
