# A lost sender makes a free tunnel pass for blocked

Status: open. Found by a tester (a model). [The faster proof of a blockage](traffic-jam-between-sparse-fixes-unseen.md#in-two-minutes) caused it, so 0.11.0 does not have it.

**Seen.** A sender failed while its cars were in a free tunnel of 200 or 400 m, and another sender's cars turned off just before the mouth. The tunnel had 74 to 80 s of delay, with no mark, for at least two minutes. It showed briefly with no fault, where one sender pushed every 120 s beside a rare prompt car.

**Cause.** `Tunnels::approached_at` takes any car that passes a road near the mouth as proof that the overdue cars' feed is alive, whoever sent it and wherever it goes.

**Why it is open.** Without that proof 94% of blocked tunnels show late, which is worse than a false delay that the proof holds to about 90 s. No fix was tried. One would count only cars that then fall silent at the mouth themselves, or only those of the overdue cars' senders.

**Test.** `Tunnels.NorDoesASenderThatFailsWhileAnothersCarsTurnOffBeforeTheMouth` is expected to fail.
