# Two far strays in a trail lifted a restriction

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** A route was 50 m by a banned turn, in place of 1,631 m.

**Cause.** To [keep a trail's ends](end-trail-loses-restriction-at-its-ends.md), it was no longer cleared of leaps at all.

**Fix.** Strays between other fixes are dropped.

**Test.** `PlacingAfterATrail.ACornerAtEitherEndOfItBindsTheDriver`.

**Cost.** None seen.
