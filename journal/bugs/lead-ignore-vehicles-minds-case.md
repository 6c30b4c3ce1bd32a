# `--ignore-vehicles bus` did not leave out `Bus`

Status: fixed. Found by a tester (a model) before 0.10.0 was released.

**Seen.** Such probes counted as bad ones.

**Cause.** The command compared labels byte for byte, while nodes leave out case, spaces and punctuation.

**Fix.** Both use `folded_label`.

**Test.** `Pusher.UnwantedLabelsAreComparedAsNodesCompareLabels`.

**Cost.** None was seen.
