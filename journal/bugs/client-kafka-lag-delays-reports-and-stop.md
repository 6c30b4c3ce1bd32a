# Asking for the lag held up the consumer's reports and its stop

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With 64 partitions, reports came 38 s apart, and a stop took 10 s and failed.

**Cause.** Each partition's end was asked for in turn, behind the consumer's own fetch.

**Fix.** All are asked for at once, also to skip history.

**Tests.** `kafka_test`: `test_the_lag_costs_two_requests_a_broker_however_many_partitions_it_leads`. A test of the time passed without the fix, as the mock has only four partitions.

**Cost.** None was seen.
