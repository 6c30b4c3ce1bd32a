# A new time zone skewed a week of probes and a vendor's other roads

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** Probes showed a rush on one road, and a vendor a flat 10 km/h on another in that square. After a switch from UTC to Tokyo, 246 s became 326 s, and 154 s became 86 s.

**Cause.** An import scales a flow's hours to the joint mean of its roads. The switch moved the probes' part of them at its unscaled size.

**Fix.** The switch moves the probes' side, and [mixes it with the vendors' anew](week-live-probes-take-vendors-pace.md).
At first the vendor's part was not stored, but worked out from rounded means, which left errors of some percent.

**Tests.** `CarriedWeek.AnotherClockChangesNoMomentBesideAVendorsRoadThatIsAlwaysSlow`.

**Cost.** A switch carries three weeks. One whose vendors' side was dropped after a loss is still skewed.
