# A wrong clock of two hides jams until the third node starts

Status: partly fixed. Found by a model while it tested its fix for wrong clocks.

**Seen.** In the simulation. Two ingest nodes of three start, one with its clock a day ahead. That node rejected every
probe as too old. As the leader, it also has all probes judged a day old, so no jam shows and answers are degraded. By
reading, it then applies timed rules by its clock too.

**Cause.** Between two clocks that disagree, a node goes by its own.

**Fix.** If probes are rejected while another clock has as many votes, the node tries that clock, and takes the one that
accepts more of the batch.

**What stays.** The leader's clock. The two nodes cannot tell which is right. A node that is a day ahead, after an outage
of a minute, sees just what a right one sees whose peer is a day behind, after an outage of a day. Letting probes set the
calendar was rejected: one sender with a wrong clock would move every region's time by a day, to and fro. It ends once a
third clock has been read.

**Tests.** `OneWrongClock.ItsNodeStillTakesProbes`. `OneWrongClock.HidesNoJam/true` is expected to fail.

**Cost.** While two clocks disagree, a batch with a bad probe is read twice.
