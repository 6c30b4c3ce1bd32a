# A commit stayed beyond the end of a log that had lost its tail

Status: fixed. Found by a tester (a model). 0.9.0 has it. It was shown on a mock of a broker, not a real one.

**Seen.** The log went from 1,000 messages to 100, and the commit stayed at 1,000. After a kill, 850 new messages were skipped.

**Cause.** librdkafka's timer commits no offset below the last commit.

**Fix.** A partition's first offset, and one that has gone back, are committed at once.

**Test.** `test_the_commit_goes_back_with_a_log_that_has_lost_its_tail`.

**Cost.** One more request for each partition. If it fails, the commit stays until the next rebalance or stop.
