# A new owner lost the half hour under way

Status: fixed. Found by reading the design (a model), and then shown by a test.

**Seen.** Ten cars drive a street, and its region changes owner within the same half hour. The week learned nothing of them.

**Cause.** A lesson was in no seal or checkpoint until its half hour ended.

**Fix.** A whole checkpoint has the lesson's sums. A summary has the lesson in three bytes a road, and a switch carries that to the new map.

**Tests.** `BrokenFeed.ANewOwnerLearnsTheHalfHourUnderWay`, `StoredLesson.ComesBackNearlyAsItWasAndOnlyIntoItsRegion`.

**Cost.** Before compression, each road that was driven in the half hour adds 4 bytes to a summary and 17 to a whole state, which so reaches its 128 MiB sooner. That is counted, and was not measured at scale.
A summary rounds paces by up to 2%, and forgets a crawl that only one driver has shown. An owner of 0.9.0 hands on no lesson.
