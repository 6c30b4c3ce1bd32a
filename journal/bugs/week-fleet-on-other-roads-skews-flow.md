# A fleet that moves to other roads of a square skews them all

Status: open, as in 0.9.0. Found by a developer (a model) in a unit test, and not shown on a cluster.

**Seen.** A week of probes has one road at 5 times free flow. For four weeks only another road of that flow is driven, at free flow outside its rush. It is then forecast at 0.6 times.

**Cause.** A flow's hours are read as multiples of its roads' mean. The hours forget a road within weeks, while its passages stay in that mean.

**Tried.** [Keeping the two sides apart](week-live-probes-take-vendors-pace.md) mends it for vendors, but probes have no sides. Adding each lesson as an import failed there.
Ageing the passages was rejected unbuilt: a repeated import takes a road with too few for a new one, and would count twice. Storing hours as multiples needs a new format, and was not tried.

**Test.** An expected failure in `MixedWeek.ARoadThatIsNoLongerDrivenSkewsNoOther`.
