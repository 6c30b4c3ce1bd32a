# A secret's file that others can read is accepted

Status: no bug. Listed by a developer (a model) in the review of [defaults](../defaults.md#what-stayed).

**What users expect.** Kubernetes mounts secrets as 0644 by default, and Docker's swarm as 0444. Both are read-only, in a container that has no other user. Refusing them would stop sound clusters at an upgrade.

**Why it is no serious hole.** No promise covers the file's mode. Refusing a file does not make it unreadable, nor undo an earlier read. And nothing that Kestrel ships makes one:

| Made by | Mode |
|---|---|
| A node, as the local secret | 0600, which `local_secret_test` checks |
| The guides for a cluster and for Kubernetes, and the Compose file | Under `umask 077` |
| The Helm chart | 0440 |

**What changed.** docs/security.md says that the mode is not checked.
