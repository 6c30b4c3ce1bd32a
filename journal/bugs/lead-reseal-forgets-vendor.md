# A seal that only changed overrides forgot its vendors

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With late seals, a village that a vendor dated was degraded in 12 of 14 snapshots.

**Cause.** The vendors were added to the reply, and not to the draft that is sealed again.

**Fix.** They are in the draft.

**Tests.** `VendorAgesInACluster.OutlastTheSealsThatOnlyChangeOverrides`.

**Cost.** None.
