# A driver who turns round in a divided junction is bound to another road's restriction

Status: an estimate's error. Found by a tester (a model), in a fix that was never released.

**Seen.** A route was 1,033 m in place of 20 m, for 8 of 491 trails from side roads. Its goal needed a third left turn in that junction.

**Cause.** Not traced. It came with [following a trail's last fix](end-trail-loses-restriction-at-its-ends.md), which mended banned turns, and so stays.

**Test.** None.

**Settled.** It [happens to 0.24% of simulated U-turns](../trails-and-restrictions.md#numbers) on via ways, about as often as before, while half as many miss a ban.
