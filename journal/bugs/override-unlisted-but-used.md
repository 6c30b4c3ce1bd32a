# A removed closure left `ListOverrides` while answers still used it

Status: fixed. Found by a tester (a model) while cutting the ingest nodes from a traffic node.

**Seen.** For 7 s after the list was empty, answers went round the closure.

**Cause.** A late region keeps its last seal under a manifest whose table has the removal, and the list went by the table alone.

**Fix.** A manifest also names the overrides that have ended and that a seal still includes. They are listed as in effect.

**Test.** `LateSeal.KeepsARemovedOverrideListed`.

**Cost.** `OverrideTable` has a new field, which is usually empty.
