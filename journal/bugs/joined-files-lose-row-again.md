# Joined speed files lost a row under a header

Status: fixed. Found by a tester (a model) in the fix of [week-sound-speed-file-refused](week-sound-speed-file-refused.md), before its release.

**Seen.** `override load` exited with 0 and used one row of two, if a row that was shorter than its header ran into a closure, or any row ran into a speed with the same second node.

**Cause.** That fix looked for no second row under a header. It also took any row with the same second node for a comment that quotes the first.

**Fix.** The search begins after the last required cell, with a header too. A quote must have both nodes, and must not run on from a number.

**Test.** `SpeedFile.ARowThatRunsOnIsNotLostUnderAHeader`, `Overrides.ARowThatRunsOnIsNotLostForSharingItsNodes`.

**Cost.** None. Under a header, a row that runs on from an empty cell, or from punctuation, looks like further columns, and is taken for them.
`JoinedFiles.LoseNoRowAfterAShortOneThatEndsInAnEmptyCell` is expected to fail.

What is expected to fail [cannot be told apart](../joined-speed-files.md).
