# Seats that expire

## The problem

Up to 0.8.0 the query voters together could give leases for ever. To the ingest nodes, voters that do so beyond a cut look
like dead ones, so snapshots stood still until an operator ran `declare-gone`. The voters are the nine oldest query nodes.
Killing the 11 oldest of 20, as a spot market does, froze every answer. After 15 minutes the store trimmed the frozen snapshot,
and new nodes answered nothing. A node with no lease also held each call for 3 s before it refused.

## Options

Only two of these can hold: plain clients never go back; snapshots move on with an ingest majority; plain calls are answered
for ever without one. 0.8.0 had the first and the third. Kestrel's promises ask for the first two.

| Option | Frozen after the voters are lost | Plain calls after the ingest majority is lost | Verdict |
|---|---|---|---|
| More proofs that a voter has ended | Until an operator acts, since a lost machine proves nothing | For ever | 0.8.0 |
| Leases from the ingest nodes alone | Never | 1.5 s | Much less code, but a stall of two ingest nodes fails matching calls |
| Begin the switch, and then wait out the seats | 60 s, with every plain call refused | 60 s | Needs no new message, but turns old answers into none |
| **Seats that are confirmed apart from the grants** | About 65 s, with calls answered | 60 s | Built |

The second and third were weighed on paper. `--without-lease answer` takes the second and third of the three properties, and marks
each answer that may go back. It is off because it breaks a promise for clients that read no mark.

## Why no answer goes back

A *sitting* is a run of manifests with the same ingest voters and the same query voters. The rules for leases and switches are
[as they were](one-switch.md). The one new way to get past a group is that a manifest forgets it. So it is enough to show that a
forgotten group gives no lease on any of its snapshots.

1. **A lease on S needs a grant on exactly S.** A grant holds for later snapshots too. But S came into service only after one of
   its query voters had ended all grants on earlier ones, and a lease needs that voter. So a seat in an earlier sitting is of no use,
   and a voter checks its seat by the snapshot that it grants, so nor is one in a later sitting. Grants therefore need name no group, and
   a holder of 0.8.0 is as safe as any.
2. **That grant ends within 60 s of a request that most of the sitting's ingest voters confirmed.** The time runs from the sending.
   Voters pass it on as a duration from their own requests, which can only shorten it.
3. **A life that has heard of a later sitting never confirms the earlier one again,** and reports when its last confirmation
   runs out. One that is gone counts for 60 s from when that was learnt. A successor at its URL reports 60 s from when it caught up, and
   the [epochs](bugs/service-reused-ingest-url-turns-answers-back.md) keep an earlier life that still runs out of every majority.
4. **The leader forgets the group once those times have passed for a majority of every group of ingest nodes in the manifest.**
   One of these is the sitting's own, and two majorities of it meet. An ingest group leaves the manifest only when none of its snapshots can be
   leased, or 60 s after most of it is gone. Where one query group stands for another, it expires no sooner.

Every duration is stretched or shrunk by 0.2% as it crosses machines, and no calendar is used.

Seats expire only from feature level 1, as a leader of 0.8.0 would merge groups without the rule in step 4, and only if every query voter
knows the rules. A group with some new voters could not expire safely, since the voter of step 1 might be an old one.

## What an operator is still needed for

Ingest voters do not expire, nor do groups from before the level rose. `kestrel members forget` ends those, if they hold up snapshots and are silent. It
takes no names and cannot shorten a seat. `members salvage` does the same for the other ingest nodes.

So snapshots stop if most old members are killed before `members set` has ended. A timeout alone would be wrong: an ingest voter grants whether or not it counts in the store, so
beyond a cut those members could give leases for ever. Their grants would have to end 60 s after they last counted, from a new feature level on. That was [built in 0.11.1, and not kept](bugs/service-old-members-hold-up-snapshots.md).

The proofs by process id, by port and by `kestrel up` are deleted. The farewell and the data folder stay, so that a restart or a power cut
waits for no seat.

## Costs

- Killing every query voter *and* emptying their folders now costs a minute on one machine too, where a process id used to prove their end.
- A sitting is retired when the next is committed, and not when that comes into service. If no switch follows for a minute, the query voters can no
  longer stand in for the ingest nodes until one does. If most ingest nodes have restarted as well, plain calls are refused until then.
- If every voter dies within the round trip of a switch, or together with most ingest nodes' processes, nobody can grant, and plain calls are refused
  until the seats have expired.
- With a lease, a matching call makes the same one load and one comparison. The option is looked at only for a call that has neither lease nor floor.

## Refusals

A node whose lease has lapsed still passes a call on, but for 25 ms. Refusing outright would be simpler, but would fail the calls of a node that has
just woken, or is cut only from the voters. An ingest or traffic node stops trying once all replicas that it reaches have refused for lack of a lease.

The 3 s of retries had hidden a gap of up to 0.6 s in the leases of 0.8.0, when ingest nodes restart in turn. A switch could begin just after the old
snapshot had lost its ingest majority, and the query voters then stopped before any holder had asked them. They now go on for one lease whenever the
ingest voters change, and holders ask them for the old snapshot too. A call also still waits for a switch whose instant is known.

A new query node fails `/ready` until it votes, for up to 15 s. After the loss of a pool that kept every node out of its balancer for 16 s, so it no
longer waits once every voter has been silent for 3 s.

## Results

The clusters had three sites on one shared machine, and a light load. Each figure is from one run.

| What | Figure |
|---|---|
| All six query nodes vanish, and six new ones start | Calls failed for 1.7 s. The oldest answer was 67 s old. None of 10,643 went back |
| A site is cut off for 100 s and then flaps | None of 41,630 answers went back. With `answer`, none of 55,373 did without its mark |
| Seeds of 10 that catch a planted bug: seats counted from the commit; old voters' seats expire; none expires | 7 or more each |
| Changes to the source that a story catches: a successor, or a gone node, counts for one lease only; old members are dropped early, or not asked; a report is 8 s short; voters ignore their seats | All six |

`KESTREL_SEEDS=1-2000 build/release/simulation_test --gtest_filter='ServiceUnderFaults.*'` runs the seeded faults, with lost disks, changes of members,
drift and upgrades. A seed takes about 9 s of CPU for all five kinds of run.

## Wrong guesses

- 520 clean seeds were taken for enough, and then 3 of 475 more froze (3111, 3160 and 3217). In the two that were traced, two ingest nodes led in turn, and
  each reached a query node that the other did not. Each seated its own, so no group was retired for 60 s, and neither leader could stop both. Now a leader
  seats new voters only if it can stop all earlier ones, and else seats none. That costs nothing, as a seat is of use only once its snapshot is in service.
  Seating only nodes that hear most ingest nodes was weighed, but two such nodes may still share only an ingest node that is cut off.
  After that, about 1,570 of the seeds 4001 to 6100 ran `NoSnapshotGoesBackOrStays`, and one failed (5095). It was no freeze: `status` blamed the seats of a switch
  that had been given up for a newer one. It no longer does.
- The first runs with long cuts froze in 8 of 24 seeds. The simulated store lets a member commit across a cut, to be harder on safety than the real one.
  That member kept seating the voters beside it. It now stops while a run waits for seats to expire.
- With expiry, the planted bugs "folders prove nothing" and "farewells are not said" were caught by no seed, since snapshots moved on within the 90 s anyway.
  A run now also fails if it waits for seats that something else should have ended.
- `members forget` at first passed over present members. Seven seeds froze: after growing from three ingest nodes to five, two that are down are a
  minority of the new set and a majority of the old.
- Confirmations were at first kept for 1.5 s, as grants are. In a rolling restart a voter can learn of a sitting only after most of its ingest
  nodes' runs have ended, and then had no seat in it.
