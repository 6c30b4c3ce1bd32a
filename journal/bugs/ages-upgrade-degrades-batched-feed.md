# An upgrade from 0.8.0 degraded a whole feed that came in batches

Status: open. Found by a tester (a model), in a fix that was never released.

**Seen.** With a batch every 150 to 300 s, a place was fresh for about 90 s after each, and then degraded.

**Cause.** A minute with enough fixes [was trusted for 75 s](feeds-upgrade-brief-return-hides-loss.md), so the three minutes that end 0.8.0's measure began anew with each batch.

**Attempt.** A minute's fixes are counted by how many minutes late they came. If several such minutes each have enough, the place is trusted for as many more, up to ten in all.

That passed the unit tests of upgraded feeds, with batches of 90 to 480 s. It is left out, as the simulations were not run on it.

**Its cost.** After one upload of a lost feed, its remains date the place for up to ten minutes. A second return in that time, three minutes or more after it, ends the measure.

**Left.** The tester once saw a place stay degraded whose phones went from a fix every 2 s to every 15 s, 80 s after the upgrade. By 0.8.0's measure that is a loss.
