# `verify` skipped the calls that it met while its node restarted

Status: fixed. Found by a tester (a model) while restarting nodes under the commands.

**Seen.** With its one node stopped for 12 s, `verify --follow` left 519 of 2,668 calls unchecked. It said so, and exited with 0. Their snapshots were all kept.

**Cause.** The first failure to fetch a snapshot was kept as that snapshot's result.

**Fix.** A passing failure is tried again, for up to 90 s of one outage.

**Tests.** `VerifyTest.WaitsForASourceThatIsAway` and `VerifyTest.GivesUpOnASourceThatStaysAway`.

**Cost.** If the cluster stops for good, `verify` ends 90 s later than it did.
