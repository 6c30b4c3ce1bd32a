# A map switch does not end after an accepted loss

Status: open. Found by a model, in the simulation.

**Seen.** Seed 1 of `LostData.OnceAcceptedLetsTheMapBeSwitchedThoughOwnersHadReadIt` fails, and seeds 2 to 12 pass. Seven of the next map's eight regions give no seal.

**Cause.** Each must cover what any old region has read (`Basis::at_least`). Some old regions had read batch 0x27 of the lost writer, and the others only 0x26.

**Tried.** Starting heirs beyond the ends in `Basis::lost`, where their next batch is in the same loss. The seed still failed.
