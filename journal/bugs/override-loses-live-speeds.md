# Live speeds beneath an override were lost when the region changed owner

Status: fixed. Found by a tester (a model) while restarting a traffic node, or switching maps, under an `ignore` and a closure.

**Seen.** Once the overrides were removed, 70% of the streets' delay was gone. Jams survived, as they are kept apart.

**Cause.** A seal held only the speeds with the overrides applied, and no evidence for those segments. That is all that a new owner gets.

**Fix.** The evidence blob also holds the difference between the seal and what the probes say, for overrides and timed rules.

**Test.** `PipelineTest.ANewOwnerKeepsTheLiveSpeedsBeneathAnOverride`.

**Cost.** `KEV4` has a new field, which 0.6.0 passes over. A region with an override or a closed timed road compresses three more bytes a segment in each
seal. They are zero where nothing is replaced, so the blob grows only with the roads that are.
