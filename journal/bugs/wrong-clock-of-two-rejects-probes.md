# A wrong clock rejects probes until the third node starts

Status: open.

**Seen.** In the simulation. Two ingest nodes of three start, one with its clock a day ahead. That node rejects every
probe as too old, and says so in its replies. By reading, as the leader it also applies timed rules by its clock.

**Cause.** Between two clocks that disagree, a node goes by its own.

**Why it stays.** The two cannot tell which is right. A node that is a day ahead, after an outage of a minute, sees
just what a right one sees whose peer is a day behind, after an outage of a day. Taking the earlier or the later clock
would make both nodes wrong half of the time, where now one is always right. Nothing that was acknowledged is lost, and
it ends once a third clock has been read.

**Test.** `OneWrongClock.ItsNodeStillTakesProbes/true` is expected to fail.
