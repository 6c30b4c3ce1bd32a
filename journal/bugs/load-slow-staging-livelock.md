# With slow staging, no new snapshot ever came into service

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Three query nodes took 8, 15 and 15 s to stage a snapshot. The quickest staged every target, and none
came into service. Nodes that all took over 80 s never switched either.

**Cause.** A target was given up after a fixed patience, even during the short wait for the other replicas. Besides, an
ingest node forgot a target's manifest after 48 newer ones.

**Fix.** A target is given up only after 10 s in which no node has worked on it (`snapshot/service/staging_wait.h`).
Query nodes say when they have failed at one, and the ingest nodes keep its manifest. A node that hangs looks like one
at work, so a node counts as working for at most twice as long as the last target took. That is at least a minute if
some node has failed at the target, and ten times as long if none has.

The seeded runs then found the same livelock with a cut link: an ingest node that did not hear the slow node gave the
target up for all. Ingest nodes now tell each other of the work that they see.

**Tests.** `Service.SnapshotsComeIntoServiceHoweverSlowlyTheyAreStaged` demands that no snapshot stays 10 s longer than
the quickest node needs, for times of up to 400 s. `ServiceStory.ATargetThatCannotBeStagedIsGivenUp` and
`ItIsGivenUpThoughOneNodeHangs` check the other side.
