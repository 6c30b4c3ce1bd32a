# A node ignores memory.high

Status: fixed. Found by a tester (a model).

**Seen.** Under a `memory.high` of 1 GiB, a query node sized itself for the whole machine.

**Cause.** Only `memory.max` and its older name were read.

**Fix.** The lowest of a group's limits counts.

**Test.** Two cases in `memory_test.cc`.

**Cost and wrong turns.** Nothing.
