# A burst of overrides stopped snapshots for good

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** 20,000 overrides were acknowledged, against a limit of 2,000, and no snapshot followed. On slow disks 2,000
were enough.

**Cause.** A round stored the blobs of every waiting change, one after another, and lost them all when its leader ran
out of time. The limit counted only the newest snapshot.

**Fix.** A round stores 32 changes side by side, stops after a second, and commits what it has. The logs take turns, and
the next round comes early. A switch of maps waits until the backlog is entered, since it must cover all of it.

From 1,000 overrides on, a node first stores a claim, and then counts overrides and claims from a majority. Storing the
override and taking it back was rejected: that could remove a copy that another node had acknowledged.

**Tests.** `ManyOverrides.*`.

**Cost.** A claim takes one more append and one more read. Calls that meet at the last free places may all be refused.
A change that is held up while a thousand others pass can still exceed the limit, by 64 for each node at most.
