# An upload hides the loss of a young feed that comes in batches

Status: fixed, within the limits below. Found by a tester (a model) before 0.11.1. It came with [the rule for late crowds](../late-crowds.md), and was in no release.

**Seen.** Four phones were prompt. A gateway sent its first batch, of 36 drivers' last two or four minutes, and was lost. Five seconds later another fleet uploaded 20 drivers' last 20 minutes, undeclared. The age stayed under 11 s.

**Cause.** `LateCrowd::brought` left out every late fix that came within a slot of the upload, and so the gateway's batch too.

**Fix.** Past its history, an upload has no more drivers than it had in the minute before. `LateCrowd::others_in` finds the rest, which count wherever they raise the usual drivers.

**Failed attempt.** At first the whole rest always counted. An upload's own drivers vary, which left minutes of 2 to 4 drivers that outvoted a batch of two minutes, on 13 of 120 seeds. Now ticks with under half of the rest's peak are dropped.

**Test.** `UploadBesideAFirstBatch.HidesNoLossOfThatBatchsSender` failed on all 16 seeds before, and passes on 120.

**Cost.** One more pass over the counts of a place that has an upload, which was not measured. By reading, an upload whose fleet grows in its last five minutes can mark a young place, as the growth passes for another sender.

**Limits.** These are by reading, as counts name no sender. A batch that itself goes back over five minutes is taken for part of the upload. So are drivers who only take the place of those that the upload loses at the same time.
