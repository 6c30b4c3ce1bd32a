# A new time zone skewed a week of probes and a vendor's other roads

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** Probes showed a rush on one road, and a vendor a flat 10 km/h on another in that square. After a switch from UTC to Tokyo, 246 s became 326 s, and 154 s became 86 s.

**Cause.** An import scales a flow's hours to the joint mean of its roads. The switch moved the probes' part of them at its unscaled size.

**Fix.** The switch undoes that scale, moves the probes' part, and scales again. The times are now 251 s and 147 s.
[Live lessons are not scaled](week-live-probes-take-vendors-pace.md), so the level of the flow's hours decides how much of the scale applies.

At first the vendor's roads were taken to be those with more passages than the probes gave. That was 10% wrong where the vendor also had a road whose passages were at their cap. Such a road now counts if its mean differs.

**Tests.** `CarriedWeek.AnotherClockChangesNoMomentBesideAVendorsRoadThatIsAlwaysSlow`.

**Cost.** A switch passes over each week's roads three more times. The vendor's part is not stored, but worked out from rounded means, which leaves errors of some percent.
