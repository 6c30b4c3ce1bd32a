# Random keys for hints, drivers and checkpoints

## The problem

Everything that callers or the disk could show was made from the secret.

| Who | Could test guesses of the secret against | At a cost of |
|---|---|---|
| Any caller | A hint's seal | Argon2id, 0.1 s |
| The admin | The challenge of `members set`, sent to a URL of its choice | The same |
| The admin | The wrapped key of drivers' hashes, in every manifest that `GetSnapshot` and `Watch` gave | Two hashes. Nobody had listed this one |

The key of drivers' hashes followed from the first secret for good, and [checkpoints were in clear](encrypted-checkpoints.md).

## The choices

All of these hold from feature level 4, but for the handshake and the replies, which hold at once.

| Question | Chosen | Not chosen |
|---|---|---|
| The key of hints | Random, and in clear in the manifest. The admin can read it, and could seal a made-up hint, but can change any answer by an override anyway | Wrapped with the secret: query nodes get manifests by the admin's calls, so the box would be the next thing to guess against |
| The wrapped keys | Only the store has them. The bulletin and every reply drop them | A slower wrapping, which still helps to guess |
| The members' proof | CPace, from libsodium's Ristretto: one guess for each call, and none offline | A fallback to the old proof, which a stranger would simply ask for |
| The key of drivers' hashes | Random, if the first round of level 4 has heard of no probe, and whenever the secret is lost | Always. A new key renames every driver, so an upgrade, or a restore with its replay, would lose the standstills of that moment |
| Outlasting a lost secret | Each ingest node keeps the checkpoints' keys beside its anchor, or in its data folder if it has none | In `/dev/shm` where there is no anchor: safer from a thief, but a container that keeps only its data would lose forming jams at each start |
| Which key a round uses | The committed manifest's. A cluster's first checkpoint is so in clear | The round's own, which is gone if the round fails, while its checkpoint may be used by the next |
| A change of the secret | A new key for checkpoints comes first, and the old ones stay to open what they encrypted | One key for good, which a leaked secret would give away for ever |
| Expiry | A checkpoint leaves out each car that has been silent for two hours, and then has no whole state. The owner keeps the car in memory | Thirty minutes. By two hours a car counts as parked anyway, so no sooner limit is free of lost standstills |

The nonce is a keyed hash of the bytes, so an unchanged blob keeps its name and is not stored again.

## What it costs

Each private blob is hashed and encrypted once after it has been compressed, and grows by 44 bytes. That was not timed.
A member of 0.11.1 cannot add a node of 0.11.0, though the reverse works.

## What is left

- An upgraded cluster [keeps its derived key](bugs/privacy-old-secret-gives-driver-key.md).
- A batch that is stored between the first round's seals and its commit has its drivers under other hashes than the later ones.
- Probes are in clear for their 45 s, and whoever has the store can test guesses of the secret against the wrapped keys.
- A leader that has lost both the secret and its file does not ask its peers for theirs. Owners then start from the public evidence, and hold its jams.
