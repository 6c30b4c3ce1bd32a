# Live probes took on the pace of a vendor's other roads

Status: fixed. Found by a developer (a model) in a unit test, and never shown on a cluster, where a lesson takes half an hour.

**Seen.** A vendor's week had one road at 5 times free flow. Then a week of live lessons showed another road of that flow at free flow outside its rush. They were forecast at 8.6 and 2.3 times. With those probes imported, it is 4.6 and 1.2.

**Cause.** A flow's hours are read as multiples of its roads' mean. A vendor counts for 32 passages in that mean, but for a whole week in the hours. An import scaled the hours for this, and a live lesson did not.

**Fix.** From feature level 2, a seal has the vendors' week apart, as it has the probes'. Lessons age it, and after each lesson, import or switch `mix_hours` makes the hours anew from the two. Live probes now give 4.6 and 1.2 too.
No reader changed.

Adding each lesson as an import had given 5.7 and 1.5, probably as small rescalings are rounded away, and old weeks no longer faded.

**Tests.** `MixedWeek.*`, and `CarriedWeek.AnotherClockChangesNoMomentBesideAVendorsRoadThatIsAlwaysSlow`.

**Cost.** A region with both stores three weeks, and each half hour rewrites all eight parts of the mixed one's day, in place of one. That was not measured at scale.
A week that 0.9.0 has mixed cannot be parted, nor can one that has lost its index or a side's blob. Those have [the wider bug](week-fleet-on-other-roads-skews-flow.md).
