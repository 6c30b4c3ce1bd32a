# Calls fail as a large new map comes into service

Status: open, and not traced. Found by [the run at the brief's size](../where-the-time-goes.md#the-fifth-run). No earlier run at that size made a call under the new map.

**Seen.** In the ten seconds in which the new map came into service, 18% of 1.45 M calls failed, about half as overloaded and half late. All eight query nodes went from 2 cores to 6 for three or four seconds, some 5 s before the leader logged the switch, and calls waited over 300 ms in their queues.
One node then had almost no work for 3 s. The two minutes of the switch before that had failed 0.003% of the calls.

**A guess.** The nodes stage the new map's first snapshot in full, all at the same moment, or answer their first calls on it with no labels.

**Test.** There is none. `brink-map-switches-fill-disk` under a load of calls is the nearest way to show it on one machine.
