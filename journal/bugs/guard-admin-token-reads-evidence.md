# The admin token reads the hashes and places of cars in queues

Status: open. Found by a developer (a model) in the code, while [closing the checkpoints](guard-admin-token-follows-drivers.md).

**Seen.** `Snapshots/GetBlob` gives the admin a seal's evidence. That has 32 bits of the hash of each held-up car, with its segments, and no raw fix.

**Cause.** Exports and archives read each segment's count of samples from the same blob, and check the blob against its hash.

**Fix.** Not tried. The drivers' part could be encrypted under the drivers' key from feature level 2 on, or be a blob of its own.

**Test.** `tests/end_to_end/admin_token_test.py` has the expected failure.
