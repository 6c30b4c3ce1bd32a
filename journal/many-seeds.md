# The simulations on new seeds

CI takes a few seeds of each simulation. These runs took others, on b5e7d6cb. A run is one test on one seed. [The tests' manual](../tests/README.md#the-simulation) says how.

| Tests | Number | Runs | Seeds of each: least, median, most | Failed |
|---|---|---|---|---|
| Random faults of the store and the service | 23 | 2,926 | 14, 64, 442 | 1 |
| Seeded ones of the pipeline: chaos, lost data, switches, weeks and ages | 105 | 5,140 | 1, 27, 435 | 2 |
| Random faults of the cluster | 1 | 390 | 390 | 0 |
| Scenes of the store and the service | 418 | 2,788 | 1, 5, 42 | 1 |
| Scenes of the pipeline, with overrides, forks and clocks | 197 | 3,345 | 1, 6, 152 | 3 |
| Scenes of the cluster | 137 | 981 | 1, 2, 46 | 3 |
| Exactness of queries and the overlay, on random maps | 19 | 934 | 8, about 21, 355 | 0 |

Some of the scenes draw no random numbers. The slowest tests got one seed or a few. The random tests of `closures`, `history`, `identity`, `match` and `traffic` were not run.

| Failure | Seeds | Verdict |
|---|---|---|
| `StoreUnderFaults.KeepsItsPromises` | 1 of 428 | [A bug](bugs/seed-unsound-disk-vouches-for-old-one.md), fixed |
| `WaitingBatch.LooksNoYoungerForAStepBack` | 3 of 4 | [A bug](bugs/seed-small-step-back-looks-young.md), fixed |
| `Ages.AreTheSameForAnyBatchesOwnersBordersAndMaps` | 1 of 25, then 6 of 272 | [A bug](bugs/ages-late-first-quorum-changes-age.md), open |
| `Leader.OneThatCanBeCalledButCannotCallIsReplaced` | 1 of 22 | [The test was wrong](replaced-tests.md#on-new-seeds) |
| `Takeover.OneIngestNodeGoesOnPlacing` | 1 of 5 | Left. A leader took over in 1.3 s, but the client lost a second asking the dead one, and heard of it just after the limit of 3 s |
| `Service.SnapshotsComeIntoServiceHoweverSlowlyTheyAreStaged` | 1 of 1 | Not traced. A snapshot stayed 18 s, and the limit is 17 |
| `SlowLoading.SteadyLoadIsEvenAndTakesNoRegionFromANode`, 36 nodes | 1 of 1 | Not traced. The imbalance was 1.26, and the limit is 1.2 |
| `AtSize.FollowsAHotRegionWithinTenSecondsAndThenRests`, 64 nodes | 1 of 1 | Not traced. It was 1.34, and the limit is 1.3 |

With the fixes, the two main tests of the store passed on 326 and 343 seeds.
