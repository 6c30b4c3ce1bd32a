# A sticky member aborted when it was stopped in its first rebalance

Status: fixed. Found by a tester (a model). 0.9.0 has it. It was shown on a mock of a broker, not a real one.

**Seen.** With `cooperative-sticky`, 76 of 131 early stops ended in SIGABRT.

**Cause.** librdkafka 2.0 asserts, as it destroys a member, on a state that only an assignment makes.

**Fix.** A member that has stored nothing is closed but not destroyed. The command ends then anyway.

**Test.** `test_a_sticky_member_stops_cleanly_in_its_first_rebalance`.

**Cost.** None.
