# A safe default for restored volumes

## The problem

A plain `kestrel node` had no anchor, and the units' anchor lay on the data's disk unless the operator mounted another. A node then took its own disk's word, so a restored volume and a peer that had been down made a majority that lacked confirmed data.
The remedies were options. This was the known fault K1, and `LostData.GoesUnseenIfTheAnchorAndEveryWitnessAreLostToo` showed it.

**Invariant.** An ingest node votes only once something outside its volume vouches for its disk (`store/replica/vouching.h`).

## The options

All were weighed by reading. Only the chosen ones were built.

| Question | Considered | Chosen |
|---|---|---|
| Where the default anchor lies | Beside the data folder, or in the user's state folder. Both are usually on the data's disk, where they prove nothing | In `/dev/shm`, which needs no setup for a plain user, the units or a pod. It is kept beside any `--anchor`, so a crash never needs other nodes |
| What a missing one means | A move, as for a named anchor. Every reboot would then need all three nodes | Nothing. It only fails to vouch |
| After a reboot | `--cautious-restart` for all. Two of three could then not go on after a power cut | That, until most voting query nodes vouch |
| What the query nodes' claims are compared with | The node's own disk. A sound node that was merely down would then never start beside one peer | What the node and the sound peers that answer hold together |
| When they are compared | After voting, by the stop that already exists. That leaves a fork to mend | In the survey, before the node writes anything |
| Which query nodes count | Any that is heard. A new one has seen nothing, and so would vouch for anything | The voters of the newest manifest on the disk or of a sound peer, if they have their folder or their process |
| A query node on the same host | The manual puts all three roles on each of three hosts, in one volume. If it counts, the restored host and the one that was down are a majority. If it does not, two hosts never go on | It counts only if one elsewhere has seen one of the disk's last three snapshots |
| The waiver | A command, which needs a new call and ends with the process | The flag `--trust-disk`, of which `status` warns while it is set |

An order used to wait for the first query node that noted it. It now waits for most voting ones, within the same 0.5 s, as the majority that vouches could otherwise miss it.

Three more anchors proved nothing, and no longer vouch: one on another partition or logical volume of the data's disk, one that has missed a start in which the node served, and one that has failed to sync. A named anchor is also synced before the node first votes.

## The cost in availability

| After | Before | Now |
|---|---|---|
| A crash of a process | A majority | The same |
| A reboot, with `--anchor` on another disk | A majority | The same |
| Any other reboot or new container, of one node of three while the others run | A majority | Both others, or one and most voting query nodes |
| A power cut, with no such anchor | Two of three ingest nodes, and one query node | All three, or two and most voting query nodes with their folders |
| The same on three hosts with all roles, if one was already down and another never returns | Two of three | `--trust-disk` |
| A reboot of the only ingest node, with no such anchor | Nothing | Most voting query nodes. Folders from before 0.10.0 need `--trust-disk` once |

Each write of the store costs one more `pwrite` of 512 bytes to memory. An order takes up to 0.5 s longer while half or more of the voting query nodes hang. Neither was measured.

## What stays

Each of these leaves the node, its peer and all who vouch in a state that a plain power cut could have left, and the brief asks two of three to go on from that. `--cautious-restart` gives up that promise, and closes them all.

- A machine is rolled back whole, with an anchor on its second disk. `LostData.GoesUnseenIfTheAnchorAndEveryWitnessAreLostToo` is the expected failure.
- Only query nodes vouch, and they [have not seen what the volume lacks](bugs/default-restore-after-reboot-goes-unseen.md).

An anchor on another disk at first [missed the last 0.2 s of batches](bugs/anchor-misses-last-batches.md) before a power cut. It is now synced before every vote.

## Tests

`DefaultAnchor.*`, `QueryWitnesses.*` and `AnchorStory.*` run in the simulation, and `DefaultAnchors` in `anchor_test.py` on real processes. `Ledger.AgreesWithDefaultAnchors` checks that a restored node waits for what the query node has seen, and that a majority goes on after a power cut. Seeds 100 to 159 passed, with 134 restores and 139 power cuts, and so did seeds 100 to 139 of the wide ledger. With every disk vouched for, the ledger fails.
A simulated disk with no anchor of its own now carries its mark with its contents, as a whole machine does, so the tests of forks still reach them. The end-to-end tests of forks use `--trust-disk`.
