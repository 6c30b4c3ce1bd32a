# A live store yielded to a stale one

Status: fixed, and in no release. Found by a tester, a model. One node was salvaged and gained a member, and both went down. Another was salvaged, and confirmed an override.
When the first two started again, it left the store for them, and they stopped for lack of its snapshots. No store was left.

**Cause.** [The attempt to stop one of two salvaged stores](store-two-salvages-split-the-store.md) compared only memberships.

**Fix.** The attempt was undone, at the cost of reopening that bug. No code is left to test.
