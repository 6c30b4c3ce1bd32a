# A replaced secret still gave the key of drivers' hashes

Status: fixed for new clusters, and open for upgraded ones. It was a cost of [the design](../driver-key.md#the-options).

**Cause.** The key followed from the cluster's first secret, and is kept when the secret changes.

**Fix.** The key is [drawn at random](../random-keys.md) if no probe has come before the first snapshot of feature level 4.

**What is left.** Any other cluster keeps its key, since a new one renames every driver and so loses standstills. Changing the secret with no previous secret retires it for a random one, at that cost.

**Tests.** `KeyKeeperTest.AReplacedSecretGivesNoKeyThoughDriversKeepTheirNames`. `DriverKeyTest.OfAnUpgradedClusterDoesNotFollowFromASecretThatHasBeenReplaced` is an expected failure.
