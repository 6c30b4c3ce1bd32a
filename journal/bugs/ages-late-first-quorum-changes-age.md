# A place's age depends on when its first fixes arrived

Status: fixed, by [counting each fix at its own time](../feeds.md). The rest tells of the time before that. Found by a model, on [new seeds](../many-seeds.md). The manual promises that the size and order of batches change no age.

**Seen.** On about one random feed in 50, fixes that are held back and shuffled give a place another age. In all that were read it was older.

**Cause.** A place's [opening crowd](feeds-second-gateway-hides-early-loss.md) is those drivers who had been received by its first quorum.

**Tried.** Nothing.

**Test.** An expected failure in `AgesAfterALateFirstQuorum.AreTheSame`.
