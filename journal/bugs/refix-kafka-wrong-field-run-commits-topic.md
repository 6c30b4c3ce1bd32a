# One run of good messages committed any number of unusable ones

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** 2,000 committed 90,000. And a topic of 90% ignored vehicles never committed (`refix-kafka-ignored-fleet-never-commits`).

**Cause.** The count of [unusable messages](conn-wrong-field-still-commits-topic.md) was capped, and ignored ones did not weigh against it.

**Fix.** It has no cap, and they do.

**Tests.** `Pusher.ARunOfGoodProbesMakesUpOnlyForAsManyUnusableOnes` and `Pusher.UnwantedProbesAreNotUnusable`.

**Cost.** After a long spell of bad messages, commits wait for as many good ones, or for a restart.
