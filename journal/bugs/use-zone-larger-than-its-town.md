# A zone that is larger than the public streets was taken for the main network

Status: fixed. Found by a tester (a model) while trying the opposite case of [the fix for large zones](use-large-zone-hides-cut-off-streets.md).

**How it showed.** A village of 80 segments lay beside a zone of 360, or of 1,520. While the zone's hours held, every pickup in the village was
moved, with nothing closed. With a zone that has no hours, a driver whose street was closed ahead was not let out.

**Cause.** Where no network of 1,000 segments is left, the largest piece is one. That was the zone, and a zone of 1,000 kept any piece from
being chosen. Cars from the village enter the zone on copies, so they seemed to have no way to a network.

**Fix.** Only a network with a public street keeps a piece from being chosen, and a piece with such a street goes before any without
(`OpenGround::mark_largest`).

**Tests.** `PlacingBesideALargerZone.*`, and the `Reference` tests, whose reference has the rule too.

**Cost.** Two more searches in a plan, near the closures. No format changes.
