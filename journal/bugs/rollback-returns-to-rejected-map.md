# A roll-back could return to the map that had been rejected

Status: fixed. Found by a developer (a model), by reading.

**Seen.** In the simulation: switch, roll back, stage the served map, switch to it, and roll back. The rejected map was served again.

**Cause.** A switch to the served map took the previous map as its way back, which after a roll-back is the rejected one.

**Fix.** A switch that only repeats a roll-back, or cancels a switch under way, has no way back.

**Test.** `MapSwitch.ASwitchToTheServedMapGivesARollBackNoWayToTheRejectedOne`.

**Cost.** None was seen.
