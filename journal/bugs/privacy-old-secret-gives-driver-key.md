# A replaced secret still gives the key of drivers' hashes

Status: open. It is a cost of [the design](../driver-key.md#the-options).

**Cause.** The key follows from the cluster's first secret, and is kept when the secret changes. Changing it with no previous secret retires the key, but renames every driver.

**Test.** `DriverKeyTest.DoesNotFollowFromASecretThatHasBeenReplaced` is an expected failure.
