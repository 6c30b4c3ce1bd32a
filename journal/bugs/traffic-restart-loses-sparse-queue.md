# After a restart of all nodes, a queue under fixes 30 s apart fell to free flow

Status: fixed. Found by a tester (a model) while changing owners in the middle of lasting queues.

**How it showed.** About 80 s after the ingest and traffic nodes were back, 145 s of delay fell to 2 s. A quick takeover,
which replays the last fixes, kept it. In replays, a mean wait of 35 s at a light also fell to 4 s over four changes of
owner.

**Cause.** Cars that had just entered the queue were never seen to drive, and a line with such cars is taken for a rank.
A light's wait was restored with the weight of its pace, which is remembered for a twentieth of the time. So the cars that
met green outweighed it at once.

**Fix.** A car that a new owner first hears within 75 s, moving up in a jam of the seal, has driven in. A light's wait is
restored with twenty times the weight of its pace.

**Test.** `BrokenFeed.AQueueOutlastsNewOwnersUnderFixesEveryHalfMinute`, `BrokenFeed.TheWaitAtALightOutlastsNewOwners`.

**Cost.** A false jam at a rank may outlast a change of owner. Each change still lowers a light's wait a little: to 19 s
after four.
