# New partitions were unread for five minutes

Status: fixed. Found by a tester (a model). 0.9.0 has it. It was shown on a mock of a broker, not a real one.

**Seen.** A topic grew from two partitions to four. Half of the feed waited, while the lag was given as 0.

**Cause.** librdkafka asks for partitions every 300 s.

**Fix.** It now asks every 10 s.

**Test.** `test_a_new_partition_is_soon_read`.

**Cost.** One small request every 10 s.
