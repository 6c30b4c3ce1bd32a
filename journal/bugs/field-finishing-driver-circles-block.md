# A driver who stood at the drop-off was sent round the block

Status: fixed in 0.11.1. Found by a tester (a model) on 0.11.0.

**Seen.** A fix 1 m beyond the drop-off added 127 s to 175 s. With a GPS error of 4 m, a quarter to a third of the drivers who stood at their drop-off lost over 30 s.

**Cause.** The first leg was searched from the driver's exact position, with no allowance for the fix's error.

**Fix.** A driver who is just past the next stop starts there (`map/placing/just_past.h`), in a matrix and in a route. The same mistake sent a driver who stood just past a pickup round the block, so that pair now takes no time if the driver is known to stand.

| Option | Verdict |
|---|---|
| Make the stop at the driver's position | A route's leg would end off its stop, and a row could not be recomputed from the stop's positions |
| Give every standing driver a second position further back | It would hold for any call, but doubles the positions of most drivers in the main job |
| One fixed allowance | It needs no change to hints, but cannot tell a car that drives past from one that stands, nor a good fix from a bad one |
| **Start the driver at the stop, within three standard deviations of the fix** | Kept |

A hint stands for a fix's speed and accuracy, so it must carry the allowance. It does so in two more characters, which are left out for a fix that has neither.

**Cost.** By `bench/counts`, with the other changes to hints and closures of this release, a matching call takes 0.5% more instructions, and one with hints 2.7% more.

**What else had to follow.** `Navigate` lost three kinds of such routes in its random tests. It did not know that a route may start behind the driver, it took a turn at the first stop for a drive back to it,
and it called a way out of a closure closed if that began at a stop. A first version also put a car that had just left a closed road back on it.

**Not covered.** A device that reports a speed of 0 for none counts as standing. A pickup that lies [just behind the drop-off](pickup-behind-drop-off-circles-block.md) still takes a drive round the block.

**Tests.** `Pairs.ADriverWhoStandsJustPastAStopIsAtThatStop` and `JustPast.*`.
