# An upload that comes in parts ages a healthy town

Status: open. Found by a tester (a model). With 0.11.0, even one upload did that.

**Seen.** Ten drivers were prompt throughout. Another fleet of 100 uploaded its last 8 minutes twice, 90 s apart, with no `backfill`. The town's age then grew by a second each second.

**Cause.** By reading, `LateCrowd::brought` leaves out an upload's newest five minutes only if they came with its last part. Those of earlier parts become the usual drivers.

**Fix.** None has been tried. Leaving more out risks hiding another sender's loss, which is worse than a false mark.

**Test.** `LateCrowds.ThatUploadInPartsAgeNoTown` is expected to fail.
