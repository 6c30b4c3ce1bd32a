# The archiver relied on a damaged blob all day

Status: fixed. A lead from a tester (a model).

**Seen.** In a unit test, a truncated `.blob` stayed so, though later snapshots of the day named it and the cluster had it.

**Cause.** The writer asked only whether the file existed.

**Fix.** At the start of each chain, which is after a restart and at least every 60 snapshots, it checks the hash of each blob that the snapshot names, and writes a damaged one again.

**Test.** `Archive.ReplacesADamagedBlobWithinAChain`.

**Cost.** Those blobs are read once for each chain. One that falls out of use before the next check stays damaged, and reading it fails.
