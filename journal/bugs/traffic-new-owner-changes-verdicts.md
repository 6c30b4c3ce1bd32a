# A new owner drops a tunnel's queue, and jams a free road at a kerb

Status: open. Found by a tester (a model) while restarting the traffic node under queues in tunnels and gaps in the feed.

**How it shows.** A lasting queue of 185 s in a tunnel was answered as 0 s from two to three minutes after a restart. With
six cars at a kerb and a passer every 45 s, a restart during a gap in the feed gave a free road 343 to 703 s of delay for
about half a minute. That was also seen briefly with no gap, and once with no restart while another sender's parked phone
was heard through the gap.

**Cause.** By reading: a seal has no tracks, and not where silent cars were last heard. So a new owner makes no `Gap` of a
car that comes out of a tunnel, and none that would leave the silence out of a kerb's wait. It also misses a passer who is
on the road at the change.

**Tests.** `BrokenFeed.AQueueInATunnelOutlastsANewOwner` and
`BrokenFeed.CarsAtAKerbAreNoJamForANewOwnerWhenTheFeedIsBack` are expected to fail.

**Not tried.** A fix needs the last places of silent cars in the seal, which changes its format and
[what it keeps of drivers](traffic-seals-keep-positions.md).
