# A map switch did not end after an accepted loss

Status: fixed. Found by a model, in the simulation, when another change shifted its seeds.

**Seen.** In 3 seeds of 60, most of the next map's regions gave no seal.

**Cause.** Each must cover what any old region has read. Only some of those had read the last batch that was lost, and nobody could read it again.

**Fix.** A new region starts beyond such batches, if nothing that the store still has lies between.

**Test.** Seed 1 of `LostData.OnceAcceptedLetsTheMapBeSwitchedThoughOwnersHadReadIt`.

**Cost.** None.
