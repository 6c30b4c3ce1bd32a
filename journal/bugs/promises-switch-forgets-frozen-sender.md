# A map switch forgets that a named gateway is frozen

Status: fixed, as a summary now carries which gateways are frozen. Only `Senders.*` has tried that, and the run below was not repeated. Found by a tester (a model), with `tests/promises`.

**Seen.** A gateway with a `sender` name froze, and repeated its 100 cars' last places with new times and a speed of 0. For five minutes its street rightly kept 54 s, also through a power cut and the loss of both traffic nodes.
About a minute after a map switch, the street had 288 s, and later 370 s. Those answers were marked degraded, as the town had no other feed. A gateway whose probes had a `sequence` made no jam.

Two runs showed it, of which one is that of [the late feed](promises-slow-clocks-hide-a-late-feed.md). In both, other faults came near the switch. To isolate it, use `--gateways --feeds-fail 45 --faults none:70,switch,none:150`.

**Cause.** `Senders` knows a frozen gateway by the cars that it saw stop dead. A checkpoint and a follower have that count, but a summary does not, and the cars never stop again. [The design](../feeds.md) knew of this, and the manual now says so too.

**Fix.** A summary could list the tags of the senders that are frozen. The promise is S17.
