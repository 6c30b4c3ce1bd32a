# The admin token read the hashes and places of cars in queues

Status: fixed. Found by a developer (a model) in the code, while [closing the checkpoints](guard-admin-token-follows-drivers.md).

**Seen.** `Snapshots/GetBlob` gave the admin a seal's evidence. That had 32 bits of the hash of each held-up car, with its segments, and no raw fix.

**Cause.** Exports and archives read each segment's count of samples from the same blob, and check the blob against its hash.

**Fix.** From feature level 2 on, the evidence has only the bytes for each segment. All else is in the checkpoint's `private_evidence`, which
`Snapshots/GetBlob` gives to nobody. A new owner gets it from the store, and appends it. Two other ways were weighed and not built: encryption would
need the drivers' key on traffic nodes, and a blob that is cut down as it is served no longer matches its hash.

**Tests.** `Succession.TheEvidenceThatTheAdminReadsTellsOnlyOfRoads`, `EvidenceInTwoPartsTellsANewOwnerAsMuchAsInOne` and `admin_token_test.py`.
The last had expected all evidence to be refused, which would end exports.

**Cost.** One more blob in each checkpoint. Evidence from before level 2 stays readable until newer checkpoints have replaced it.
