# After a change of owner, a blocked tunnel stayed free

Status: fixed. Found by a tester (a model) while trying to break [the fix for blocked tunnels](traffic-jam-between-sparse-fixes-unseen.md).

**How it showed.** Four blocked tunnels had no delay for nine minutes after one restart.

**Cause.** Cars must have been getting through a tunnel for it to count. That was sealed only once cars were awaited there.

**Fix.** A seal has when and how often cars got through each tunnel in the last 30 minutes, without their tags.

**Test.** `Tunnels.AndAlsoToAnOwnerThatSawNobodyGetThrough`.

**Cost.** One more gate in a seal for each tunnel in use. The format is the same.

**Left.** On a cluster, three of the four showed 270 s after the restart. The fourth takes 108 s to cross, and had not shown when the run
ended 480 s after it. By the rule it needs about 540 s of cars that the new owner has heard.
