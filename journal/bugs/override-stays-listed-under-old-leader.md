# A removed override stayed listed while a node of 0.6.0 led

Status: fixed. Found by a model while it read the code for upgrades.

**Seen.** In a unit test. A removed override was listed as in effect though no seal had it.

**Cause.** A manifest names the overrides that have ended but that a late seal still has. A leader of 0.6.0 does not know that field, and copies it into every later manifest.

**Fix.** The list checks those entries against the seals.

**Test.** `OverrideList.ARemovedOneIsListedOnlyWhileASealHasItWhoeverMadeTheManifest`. **Cost.** None.
