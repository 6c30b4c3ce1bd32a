# A gap in one town's young or flapping feed made a standstill on a free road

Status: fixed. Found by a tester (a model) while trying to break 47fa9dc, which shows tunnels where probes are few, and caused it.

**How it showed.** Six cars stopped at a kerb, and the town's gateway lost 120 s of fixes while another town was heard. If its
feed was under five minutes old, or had been lost shortly before, the road then had 102 to 703 s of delay.

**Cause.** A place that had often been silent counted as quiet, and its gap as a tunnel's. One parked phone could also hide a gap.

**Fix.** A gap is no tunnel's if the car stood at either end, or if the place fell silent while cars were heard 500 m apart.
Only cars that are under way show that a place was heard, and squares within 300 m count too.

**Test.** `BrokenFeed.CarsAtAKerbAreNoJamAfterAGapInOneSendersFeed`, and for the other side `AQueueInATunnelShowsWhereProbesAreFew`.

**Cost.** If all of a place's probes are in one standstill and fall silent, that time does not count towards their wait.
