# A prompt salvage left the cluster with no answers

Status: fixed. Found by a tester, a model. Two of three ingest nodes were killed, and `members salvage` succeeded at once. Calls were refused for lack of a lease until `members forget`.

**Cause.** Only silent voters are recorded as gone. The others were not listed as unsaved either, so the command did not ask again.

**Fix.** After a salvage, every removed voter that the newest manifest counts on is unsaved, silent or not.

**Test.** `test_and_those_that_were_killed_a_moment_ago` in `voters_test.py`.

**Cost.** The command waits for their silence. If a removed node runs on and no snapshot comes into service, it can wait 30 s and then warn.
