# An upload that comes in parts ages a healthy town

Status: fixed for parts that each go back over six minutes, and open for the same cars' short batches. Found by a tester (a model). With 0.11.0, even one upload did that.

**Seen.** Ten drivers were prompt throughout. Another fleet of 100 uploaded its last 8 minutes twice, 90 s apart, with no `backfill`. The town's age then grew by a second each second.

**Cause.** `LateCrowd::brought` left out an upload's newest five minutes only if they came with its last part. Those of earlier parts became the usual drivers.

**Fix.** A crowd that [reaches back](../late-crowds.md#a-feed-keeps-pace) keeps the slots of all its parts. What came with each is left out as far as that part's own history explains it.

**Failed attempt.** At first all parts' histories were added up. A later part's drivers then took the room of an earlier one's, which passed for another sender. 4 parts that were 166 s apart still aged the town.

**Test.** `LateCrowds.ThatUploadInPartsAgeNoTown`.

**What stays.** If the same cars upload again 90 s later, only those 90 s are new. A sender of batches that is then lost sends the same, so it counts as one. `LateCrowds.ThatUploadTheSameCarsAgainAgeNoYoungTown` is expected to fail.
The last 30 s of each part are prompt fixes. Eight parts that reach the present and are 20 s apart are therefore a burst of drivers, which aged a young town in the test.
