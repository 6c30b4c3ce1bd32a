# An upgrade from 0.8.0 degraded a whole feed that came in batches

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** With a batch every 150 to 300 s, a place was fresh for about 90 s after each, and then degraded.

**Cause.** A minute with enough fixes [was trusted for 75 s](feeds-upgrade-brief-return-hides-loss.md), so the three minutes that end 0.8.0's measure began anew with each batch.

Fixes were also counted by the minute in which they came. So a batch with a fifth of the drivers passed for a whole feed.

**Fix.** Fixes are counted by the minute in which they were taken. Once the 75 s are over, the place is dated by the start of the last minute that had enough, where its age used to be unknown.
The measure ends when an unbroken run of such minutes has kept arriving for three minutes, which no single upload does.

**Tests.** `UpgradedBatches.*`, with batches of 90 to 480 s, and `UpgradedFeed.ThatWasLostIsNoYoungerThanWhatItUploads`.

**Failed attempt.** To trust the place for as many minutes as a batch covered let one upload of a lost feed hide the loss for ten minutes.

**Cost.** Until the measure ends, an age can be about a minute too high, and a region keeps counts for eleven minutes in place of one.

**Limits.** If the first batch comes over three minutes after the upgrade, the age is unknown until then.
The tester once saw a place stay degraded whose phones went from a fix every 2 s to every 15 s, 80 s after the upgrade. By 0.8.0's measure that is a loss.
