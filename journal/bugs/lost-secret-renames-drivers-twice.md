# A lost secret renamed drivers twice

Status: fixed. Found by a tester (a model) with real processes, in a change that was not yet released.

**Seen.** All nodes restarted with a new secret and without the previous one. Cars that had halted in the outage were pushed as soon as an ingest node was up, and their standstill never showed.

**Cause.** Until the first commit, an ingest node could not unwrap the key of drivers' hashes, and derived one from the new secret. The leader then drew [a random one](../random-keys.md). So the senders' whole backlog had other names than the later fixes, and the cars looked parked.

**Fix.** An ingest node refuses pushes as `unavailable` while the committed manifest has random keys that it cannot unwrap.
Keeping the derived key whenever probes have come would nearly always have kept it, and would still have missed a batch that is stored during the round.

**Cost.** After a lost secret, probes wait at their senders until the first snapshot.

**Tests.** `KeyKeeperTest.NodesWaitForTheDriversKeyExactlyWhenTheNextManifestHasAnother`, and `test_the_first_batch_after_a_lost_secret_has_its_drivers_under_their_later_names` in `new_secret_test.py`.
The latter fails without the fix, and passed 40 times of 40 with it. In one of two runs of the tester's case, its control with 0.11.0 missed the jam too, for a reason that is not known.
