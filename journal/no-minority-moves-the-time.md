# No minority moves the cluster's time

## The problem

Three cases showed that one clock or one sender decided for all.

- Nodes kept the greatest time that any peer gave. [One boot clock that leapt an hour](bugs/twin-one-boot-clock-erases-traffic.md) so erased all fresh traffic.
- Both boot clocks in a reading were rounded down to milliseconds, so [the nodes pushed each other forward](bugs/read-cluster-time-runs-fast.md) by about a minute a day.
- Each node took a quartile of its own fixes, and the greatest node won. [One request with local times](bugs/read-one-fast-sender-makes-all-fixes-late.md) made a whole fleet look 15 minutes late.

## Boot clocks

A peer's answer bounds its time from both sides, by the call's start and end and by the rounding of the stamp. A node moves only if it is outside the median of those bounds, so neither delay nor rounding moves a time that is right.

A node cannot tell a leap of its own boot clock from a pause. So after 3 s without a tick it gives no stamp, and tells its peers that it is unsure. It goes on once a majority agrees with it. Otherwise it takes the time of the peers that are sure, or [gives the run up](bugs/leapt-clocks-still-end-closures.md) if none is. The only ingest node [asks its calendar](bugs/lone-leapt-clock-ends-closures.md).

| Option | Outcome |
|---|---|
| Send nanoseconds, and keep the greatest | It ends the drift, but not the leap |
| The median alone | The node that leapt stamps batches and manifests for up to half a second, and with one node down there is no median |
| Tell a leap by the calendar, which stays | A machine that wakes with a wrong hardware clock moves both |
| A lease on the time, from a majority | Slow links would refuse pushes |
| **The median of bounds, and doubt after a gap** | Chosen, and the only one that was built. Stamps on the wire stay milliseconds |

An owner had the same mistake, as it kept the greater of its own time and the leader's. After a leap of over 25 s it starts again anyway, but a seal that was under way had aged all traffic. The leader now refuses a seal from the future. An owner to which requests look late for 10 s starts again too.

## Senders

Each node keeps the 128 drivers or vendors with the lowest hashes, each with its newest time. Nodes merge those samples in the calendar's poll, so a sender counts once whatever it sends and wherever. The senders' clock is the upper quartile of the sample, and never rests on one sender against two.
For ten minutes after an outage, up to 32 senders from before it count as behind until they are heard. So the first phone to come back does not speak for the fleet, and a lone vendor is still believed.
That replaced `is_of_few`, `kManyFixes`, `most_of_few_ms`, `kOutdatedAfter`, the two windows of counts, and the greatest of the nodes' readings.

| Option | Outcome |
|---|---|
| Exchange counts of offsets | A driver whose batches go to three nodes counts three times |
| Keep sampling each 64th probe | A small fleet that is sent in a fixed order gives the same driver every time |
| Count no rejected probe | Clocks that step back by over five minutes reject exactly the fixes that show the step |
| End a raised limit when the senders no longer show it | Not built. A prompt feed that pauses would let slow clocks hide a late feed for good. It now takes a quarter of the senders to raise the limit, and again to use it |

## What it costs

- A node refuses pushes with `unavailable` after a pause of over 3 s, for one round trip, or for about 0.4 s if its boot clock did leap while a peer is down.
- A reply of the poll has up to 1.3 kB more, twice a second for each pair of ingest nodes.
- A prompt feed now denies a step back only if it has a quarter of all senders. A quarter of one node's fixes was enough.
- Nodes of 0.11.0 and later ones do not share their senders, so during an upgrade each kind goes by its own.

## What stays

- A leap of under 3 s moves that node's own stamps for up to half a second. While only two nodes hear each other, both follow the later.
- Slow ingest clocks and a feed that is as late give the nodes the same fixes at the same readings of their clocks as right clocks and a prompt feed. So do fast phones that are as late. No rule can mark the first and not the second.
  Asking the kernel whether its clock is synchronized was weighed. It says nothing of the phones, and in many containers and virtual machines it says no though the clock is right, which would mark every answer. A sending time in each batch would tell, but is a new field that every gateway would have to set.

## Tests

`BootClocks` lets a minority of three or five clocks run fast and leap, beside kills and pauses, and compares every node's stamps with the true time. `SendersClock.CountsEachSenderOnceWhateverItSendsAndWhere` draws fleets. Two tests of `OneTime` do both in the whole simulated cluster.
Simulated machines always had boot clocks of their own, but no test compared their time with the true one. In the check of the promises, each node now has a time namespace.
