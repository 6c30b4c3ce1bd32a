# HAProxy's short tries count as failed calls

Status: fixed. Found by a tester (a model), in a fix that was not yet released.

**Seen.** Under a healthy load, 200 of 1,400 matrices counted as 409, which `KestrelBatchesFailing` pages on.

**Cause.** [A refused short try](../classing-calls.md) is counted like any reply, and so was each call of such a batch.

**Fix.** The alert leaves 409 out, and such a batch's calls are not counted.

**Test.** `call_sizes_test.py`.

**Cost and wrong turns.** The new `alerts.yml` must be installed with the new `haproxy.cfg`.
