# All fixes after a long silence could vanish from a trip

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** After 14 to 28 silent minutes, some real trips lost all later fixes, with no gap. In a repeat it was 2 of 400.

**Cause.** They ended with a wait, which is folded into one place. The wider search reached that place by road, as a fix that is a little off, and such a fix got no mark. So the drive to it was cut off.

**Fix.** A fix that follows a silence keeps its mark, though it is a little off. None of the 400 trips loses its end now.

**Tests.** `LongSilence.CountsThoughTheOneFixAfterItLiesOffTheRoads`.

**Cost.** None was seen.
