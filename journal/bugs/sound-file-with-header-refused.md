# Sound speed files with a header were refused as joined

Status: fixed. Found by a tester (a model) in the fix of [joined-files-lose-row-again](joined-files-lose-row-again.md), before its release.

**Seen.** On a map whose nodes count from 1, `from,to,kmh,free_flow,samples,confidence` was refused. So were further cells such as `node/A,B,0`. A closure that ran on from the decimals of a speed was still lost.

**Cause.** The last digits of any further cell counted as a node.

**Fix.** Under a header, both nodes must be over 1,000, and the first must run on from a digit or a letter. A speed with decimals is searched too.

**Test.** `Overrides.ASoundRowIsNotTakenForTwo`, `SpeedFile.ARowThatRunsOnIsNotLostUnderAHeader`. The latter has the cases with a header of the first fix, with larger ids.

**Cost.** A joined row with smaller ids can be lost under a header, as it can without one.
