# A word for unknown in another script loses a probe

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** A row with `н/д` as its heading was refused, where 0.11.0 stored it with none.

**Cause.** [The fix for speed files](speed-file-skips-non-ascii-zero.md) changed every optional number.

**Fix.** A probe's heading, speed or accuracy that has no ASCII letter or digit counts as unknown again.

**Test.** `ProbeReader.TakesAWordInAnotherScriptForAnUnknownHeading`.

**Cost and wrong turns.** Nothing.
