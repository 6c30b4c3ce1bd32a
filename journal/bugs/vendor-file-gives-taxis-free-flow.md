# Taxis had free flow between an override and the vendor's file that replaced it

Status: fixed. Seen once by a tester (a model), and then repeated on a cluster.

**Seen.** A set speed or a speed file gave a trip 648 s, and the vendor's file that replaced it 540 s. For one snapshot, taxis and motorbikes got 152 s, while the file was listed as in effect.

**Cause.** Their own override ended at once, but the file reached them through the cars' seal, one snapshot later.

**Fix.** Their own estimate has the file too. It is used where it is slower, while the cars' seal has no vendor for that road and under two cars, and they have no probes there themselves.
A file's age still comes through the cars.

They now [wait for the cars' seal of the same round](../sources.md). Only if that is late is the file laid over the cars' last seal.

**Tests.** `Profiles.NoneHasFreeFlowBetweenAnOverrideAndTheVendorsFileThatReplacesIt`. `ANewVendorsFileOutweighsTheCarsProbesForNone` guards the other side.

**Cost.** One pass over a region's shared roads for each change of files. For that one snapshot, a single car does not soften the vendor's speed.
