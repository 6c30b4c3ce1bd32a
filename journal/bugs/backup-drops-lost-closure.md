# A backup replaced the only copy of a closure that a salvage had lost

Status: fixed. Found by a tester (a model) with real processes, in a guard that was not yet released.

**Seen.** A salvage or a new `init` lost a closure. After any one order, such as a vendor's file, the nightly `backup` replaced the one that had it.

**Cause.** The guard took an override for ended if the cluster had drawn its version or a higher one. Versions follow the clock, so any later order has a higher one.

**Fix.** A backup names its cluster and era. If the earlier one's differ, each of its overrides must be known by name, or be past its end.

**Cost.** If an override is removed after a salvage or a restore, and its name is forgotten before the next backup, that one is refused needlessly and needs another folder. A backup by nodes of 0.11.0 names no era, and has only the first guard.

**Test.** `Backup.IsNotReplacedAfterASalvageThatLostAnOverrideWhateverIsOrderedThen`.
