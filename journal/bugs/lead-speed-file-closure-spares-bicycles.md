# A speed file's 0 did not stop bicycles

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A bicycle was sent over a closed bridge.

**Cause.** The default profiles went by the override's action, and not by each row.

**Fix.** Rows with 0 are matched and fitted for every profile.

**Tests.** `ProfileRoads.OnlyTheZerosOfASpeedFileConcernBicycles`.

**Cost.** A file that is stored already must be loaded again.
