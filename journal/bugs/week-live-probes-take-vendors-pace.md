# Live probes take on the pace of a vendor's other roads

Status: open. Found by a developer (a model) in a unit test, and not yet shown on a cluster.

**Seen.** A vendor's week had one road at 5 times free flow. Then a week of live lessons showed another road of that flow at free flow outside its rush. They were forecast at 8.6 and 2.3 times. With those probes imported, it is 4.6 and 1.2.

**Cause.** A flow's hours are read as multiples of its roads' mean. A vendor counts for 32 passages in that mean, but for a whole week in the hours. An import scales the hours for this, and a live lesson does not. The vendor's share of an hour shrinks each week.

**Tried.** Adding each lesson as an import gave 5.7 and 1.5, probably as small rescalings are rounded away. It also rewrites the whole week each half hour, and old weeks no longer fade. Storing the vendor's week apart, and mixing anew, was not tried.

**Tests.** An expected failure in `CarriedWeek.AnotherClockChangesNoMomentBesideAVendorsRoadThatIsAlwaysSlow`.
