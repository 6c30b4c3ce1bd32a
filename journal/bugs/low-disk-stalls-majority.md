# A node with little room kept a majority from forming

Status: fixed in 0.11.1 where the node has room for the probes and 192 MiB more, and open otherwise. Found by a tester (a model), with real processes, before the release.

**Seen.** One of three ingest nodes had 370 MB free. After a power cut another did not return, and the two that were left never formed a majority, with under 50 MB to copy.

**Cause.** [An earlier fix](vault-disk-filled-in-catch-up-never-recovers.md) stopped the copying at 384 MiB free. Only a snapshot frees that room, and none can come before the node has caught up.

**Fix.** Entries now stop at 192 MiB. Blobs, which stopped at 256 MiB, may go further by as much as the logs hold, down to 64 MiB. So a snapshot still has the 128 MiB that it had.

**Other options.** A lower limit only while the majority needs the node gains nothing, as the node must copy the same probes in the end. With no limit, the disk fills and no snapshot fits.

**Still open.** A node that the majority needs, and whose missing probes would leave it under 192 MiB, waits until space is freed. By reading, 0.11.0 could store no snapshot there either, but did form a majority.

**Test.** `StoreStory.ANodeThatTheMajorityNeedsCatchesUpWithinItsReserve`, whose largest run is the expected failure.

**Cost.** A backlog can leave 64 MiB of a disk free, where it left 256 MiB.
