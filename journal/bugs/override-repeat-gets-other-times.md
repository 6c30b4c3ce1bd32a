# A repeated override counted with other times than its replies gave

Status: fixed for a repeat of a stored change. Found by a tester (a model) while sending one versioned request through two nodes.

**Seen.** With no fault, the listed times were those of the second copy, 1.7 s later than either reply said. So a wait for `setUnixMs` never ended.

**Cause.** Each node dates and stores its own copy, and the first that is read counts. The publisher and the nodes read the logs in different orders.

**Fix.** A node that finds the version in the table stores no second copy.

**What stays.** Two copies that are on their way at once are both stored, and a reply may have the other's times. They differ by the time between the two
calls. The logs have no common order, so no rule can make the first reply final.

**Test.** `LateChanges.NorDoesOneThatComesBeforeTheNextSnapshot`. **Cost.** None.
