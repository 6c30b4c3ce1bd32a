# A rebalance skipped waiting messages

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With `auto.offset.reset=latest`, a member that joined during an outage skipped 14,999 of 20,000 messages.

**Cause.** A partition with no commit jumps to its end at each assignment.

**Fix.** Before it joins, the consumer commits the end of each partition that has no commit, and then runs with `earliest`. Committing at each assignment was considered, but that commit can fail in the next rebalance, after which another member jumps again.

**Tests.** `kafka_test`: `test_a_group_that_skips_history_commits_where_it_starts`. Only the mock broker was tried.

**Cost.** A member that joins a running group skips nothing, and says so.
