# A short pause made `backup` save another cluster

Status: fixed, and in no release. Found by a tester, a model. With its first URL paused for 1.5 s and its second in another cluster, `backup` replaced a sound backup with that one's.

**Cause.** [A command](service-two-clusters-entangle.md#commands) kept to whichever cluster had answered within a second.

**Fix.** A URL gets up to 5 s while no earlier one has answered. If it still times out, the command names no cluster, as in 0.9.0, and its own timeouts decide.

**Test.** `test_a_command_waits_for_a_slow_url_before_it_takes_the_cluster_of_a_later_one`.

**Cost.** A command starts 5 s later if its first URL of several is frozen.
