# A key for drivers' hashes that outlasts the secret

## The problem

Drivers' ids were hashed under a key made from the cluster's secret, so a new secret renamed every driver. A car that
stood in a jam then looked like a phone that had come on in a parked car. A [roll call](bugs/traffic-new-secret-erases-standstill.md)
looked for those cars among the new names. It took about 500 lines, ran in every round whether or not a secret changed,
was the traffic node's hottest function at the mission's density, and still had seven tests that were expected to fail.

## The options

Whoever has only the store must not be able to try out ids. So the store and a new, unrelated secret cannot give the old
key: something else has to be handed over.

| Option | For | Against |
|---|---|---|
| The key in clear, in the store or beside it | No step at a change | Protects nothing from whoever has the disk |
| A key file on each ingest node | Nothing stored | A second secret to keep for ever. Nodes with different files would give one driver several names, batch by batch |
| A random key, wrapped | Owes nothing to the first secret | An upgrade would rename everybody once. It needs a feature level, and no probe could be taken before the first snapshot |
| **The key of 0.8.0, wrapped in each manifest** | Built. Nodes agree without talking, old ones too. It is replicated and restored with the manifest | The old secret must be given once. The first secret gives the key away for as long as that is kept |

Without the old secret, refusing probes would turn a forgotten flag into an outage. So the leader warns and takes the key
that follows from the new secret, which is also how to retire a leaked one. That case is worse than with the roll call:
a standstill of that moment ends after five minutes, and returns when its cars move up or others join.

## Checks

`tests/end_to_end/new_secret_test.py` changes the secret twice, the second time with a lost disk and with cars that have
just halted. The handover tests that renamed drivers now keep the names, and all expect the right answer.

## A wrong guess

The end-to-end test first failed, and we blamed the key. It failed with an unchanged secret too, and the seals had the
same hashes before and after. Its cars had stood for only 5 s when all nodes stopped, which is too short for a seal to
have their places. The next owner heard them only standing, and put the jam on the other side of the two-way road.
[That was fixed later](bugs/traffic-new-owner-jams-other-side.md). The test's cars now stand for 14 s first.
