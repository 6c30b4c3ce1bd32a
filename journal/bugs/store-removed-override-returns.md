# A removed override came back

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A copy of a change lay unacknowledged in the log of a node that was cut off. The override was removed. When
the cut healed after 200 s, it was back.

**Cause.** A name was forgotten three minutes after its end, and nothing then outvoted the old copy.

**Fix.** The table passes over every change up to `void_through`, and forgets only names up to that version. Raising it
in one step could pass over a slow change of another name that is then acknowledged. So there are two. First a notice
in the log refuses those versions, and a node acknowledges a change only if it reads no such notice after storing it.
Then the publisher raises `void_through`, after a read that began once the notice was stored. One of the two always
sees the other. Clocks decide only when the notice is written.

**Tests.** `LateChanges.ARemovedOverrideStaysRemovedAfterItsNameIsForgotten`, `AnOldOneTakesEffectIfItIsAcknowledged`
and `AnAcknowledgedOneTakesEffectAfterALongOutage`.

**Cost.** One read from a majority after each change. Names stay up to half a minute longer, and
[longer still](store-fork-rescue-gives-up.md) while a voter is away.
