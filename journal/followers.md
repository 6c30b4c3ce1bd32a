# Followers: a takeover that changes no verdict

## The problem

A new owner started from a checkpoint. Under a large fleet that was only a summary, and in a replay at 4 M segments the new owner
lost 48% of the jammed segments and invented as many. Under a small fleet it was the whole state, less who drove where, which
[may not be stored](checkpoints.md#what-a-checkpoint-tells-of-drivers). Every drain, rebalancing and rolling restart paid the same price as a crash.

## The invariant

**Once a tracker has been restored, its state changes only by recorded steps**, of which there are four kinds: match the batches up
to a coverage at a given time, end a round with the neighbours' news, take a new timeline, and take a new expectation.
The owner builds each step and then carries it out with the same function that a follower calls, so there is no second way to match.
A checkpoint's steps are the same messages. A copy is one more step, which changes nothing.

A follower therefore only ever has a state that an owner has had. That makes the rest simple:

- Steps that are lost with the owner need no care. Going on from an earlier step is what a steady owner does when its reads end elsewhere.
- A follower that cannot go on keeps its state until a new copy is ready, and may still be promoted.
- A planned move needs only the copy. The publisher did not change, as the last seal names the node that made it, and the view names the follower.
- An owner that is restarted before it is missed copies from its follower.

## Options

| Option | Result |
|---|---|
| A second owner that reads by itself | [Tried earlier](checkpoints.md#measured). It is not identical, and tripled the seals' bytes |
| Whole checkpoints for every fleet | 100 to 200 MB/s at 6 M drivers, a replay of up to 30 s, and still without who drove where |
| The owner sends the fixes with each step | Simplest, but all probes would cross zones once more. Not built |
| The follower works out the week and vendors by itself | That depends on when blobs arrive, so it is not a function of steps. The expectation is sent in place of that, as a parcel |
| A second, flatter format for copies, as in the prototype | Not needed. `Keeper`'s tables now grow by pieces of 1 MiB, and are turned into columns and compressed after the pause, part by part. A checkpoint has the same parts, redacted |
| **One copy, and then the steps** | Chosen |

The stored whole state stays for small fleets. Without it they would lose today's exactness after a power cut.

## Finding out

Each match names a hash of its batches, and each round a hash of all speeds, waits, evidence and places' dates. Other batches, as after a fork of the store, stop the
follower before it changes anything. Another estimate makes it drop its state. Either way it copies again, at pauses that double up to 2 minutes, as each copy pauses the owner.
The owner keeps steps for 45 s and knows nothing of its followers.

Three things keep a new member of the state from being left out. Plain structs are listed by a structured binding, which stops compiling.
`kept_members_test.py` fails if a class with a `keep` has a member that this does not name, unless the test says why. And `TrackerCopy` replaces the owner at every step.
With `since_drop_ms_` taken out of the region's `keep`, that test, `TrackerCopy` and the simulated kills all failed.
Hashed tables are saved in the order of their keys, so that tests can compare states byte for byte.

## Who drove where, after a power cut

With a copy in memory, nothing is left out. If every holder of the state is lost, exactness is **impossible** within [the limits on stored fixes](../docs/security.md#what-is-kept-about-drivers).
Let two drivers swap their streets, and meet afterwards. The disk must then hold the same bytes for both pasts (`Privacy.ACheckpointDoesNotTellByWhichRoadsADriverCame`).
Yet if one of them drives the first street afterwards, a steady owner counts one driver there in one past and two in the other (`Privacy.YetWhatASteadyOwnerLearnsDependsOnWhoDroveWhere`).
No owner that starts from the disk can match both. A steady owner could forget as much every 30 s, but a car that circles would then count as many drivers in all estimates, and not just once after a power cut.
On 90 random streets, three such starts moved no delay by a second. `kestrel_region_copied` says how an owner started.

## Measured

`bench/freshness --drivers 400000 --lead 75 --steady 30 --fault 28 --verdicts` on 3.9 M segments in 32 regions, with two traffic nodes. **This is one run each.**
Both clusters ran at once on four cores of a machine with a load average of about 100, so trust only the ratios. The second column has the release's other changes too.

| | 0.10.0 | With followers |
|---|---|---|
| From a kill until every region has a new seal on the query node, s | 10.5 | 6.8 |
| Oldest answer then, s | 15.0 | 11.4 |
| Traffic nodes' CPU, cores | 0.30 | 0.63 |
| Their memory, GB | 1.25 | 2.59 |
| Jams that went in 30 s with no fault | 212 of 284 | 202 of 282 |
| Jams that went in the 30 s across the kill | 309 of 572 | 382 of 562 |

So a follower costs about as much as its owner, and the aim of 3.5 s to the first seal was not shown.

**The count of jams failed as a measure.** No jams were planted, and with no fault at all nearly three quarters of these marginal ones go in 30 s, which hides any effect of a takeover.
Only an owner that stays, on the same steps, is a fair control. The tests have that, on small maps, and there no byte differs.
`kestrel_follower_busy_threads` read 2.1, as it counts the time for which a yielding thread waits for a core.

## A second look, on real processes

A follower compares a hash of every estimate with its owner's, so it is the control that the count of jams lacked. No estimate differed in any of these runs.

| Run | What it had |
|---|---|
| One region of 3.1 M segments, for 8 minutes | 250,000 drivers, so too many for a whole checkpoint, and planted jams. The two nodes had 1 and 2 threads |
| Cars and taxis on 147,000 segments, for 6 and for 20 minutes | Planted jams, vendors' files that came and expired, an imported week, the end of a half hour, and TLS. One feed had `sender`, `sequence`, `backfill`, repeats and clocks that were put back. The nodes had 1, 2 and 5 threads |
| Faults | Kills and pauses of the owner, the follower, both and a zone, a drain, a rolling restart, a map switch and its roll-back, and an upgrade from 0.10.0 |

In the large region, on four cores that were shared with much else, the owner paused for 0.5 to 1.0 s for each copy. The copy then took 5 to 7 s to arrive and load, and up to 20 s when the machine was saturated. One start from the summary took 4.3 s.
The oldest answer was 9.5 s across a kill, against 8.5 to 9.1 s in calm, and 14.8 s across a rebalancing, which waits for a copy.

**Why a standstill's test began to fail.** It asked for under 4 km/h after six minutes, and failed on seeds 2, 3 and 10 of the first ten. Those seeds give 4.0 km/h with no restart and no switch too.
The set-up waits for a random time of up to 5 s, and the result depends on the moment at which the cars then stop. Just those three seeds stop them at 34.3 s or later. With one owner, no follower and no fault, stops at 30.6 to 33.6 s give 3.0 km/h, and one at 34.6 s gives 4.0.
So the old limit lay within what a steady owner does, and followers only changed what each seed draws. Cars that were taken for new ones at the switch would have stood for seven minutes at the new test's look, when these ten seeds show 3.5 to 4.5 km/h, so it would still fail.

**Why seals grew.** With 400,000 drivers on 3.9 M segments, in the third half minute after the start and the two that follow, seals were 1.9, 2.1 and 2.3 MB a snapshot in 0.10.0, and are now 3.0, 3.1 and 3.2. Followers add nothing. All of it is in the summary's private part, which went from 1.6 to 2.6 MB.
In the largest region that blob grew from 2.0 to 3.4 MB: by 0.90 for what is known of each device (`slowings` 0.50, `rhythms` 0.26 and `devices` 0.14), by 0.26 for `delayed`, and by 0.09 each for gates and lessons.

## What is left

- `SteadySpeeds` is no part of the copy. It resumes from the last seal, which fails in a region of over 65,536 segments with overrides. The first seal there passes all small changes that were held back, up to 30 s early.
- A follower does not lay out the border's overlay ahead, so a promotion still does that.
- A map switch hands on only summaries, and neither map has followers while it lasts.
- A node does not follow a region until its own former owner of it has ended, so with two traffic nodes a region has no follower for about 20 s after a planned move.
- With `--owner-memory 90MB` on a small map, all regions had followers before a map switch and none 40 s after it, and later one region was left to an ingest node. Nodes then held more memory without followers than they had with them. The cause was not found. With 200 MB the followers came back.

## Making them cheaper

With followers, a probe took 6.6 µs on a busy machine (`bench/probe_costs`, 2 M segments, 584,000 drivers), and the follower had nearly half of that.
Of both together, the tracks were 52%, handing on their results 12%, estimating 20%, and seals, the kernel and the rest 16%.

**What limits a follower is bytes.** At list prices a byte that crosses zones costs about as much as 2 µs of a core. So whatever the owner sends for each probe must be well under one byte.

| Option | Bytes a probe | Outcome |
|---|---|---|
| The owner's passages and holds, in place of matching | About 100, counted from their sizes | The follower would also have no tracks, which are [what a takeover needs most](summary-takeovers.md#what-was-missing). Not built |
| Those, and all tracks every 20 s | About 200 | A promotion would match up to 20 s of fixes again. Not built |
| The paths of the search's survivors | About 4 | It spares under half of the search, or 8%. Not built |
| No seals, summaries or border | 0 | It never had them |
| **The jams that the owner found** | 20 for each jammed segment and round | The follower surveys no queue and asks no model. It does in every twelfth round, so that its hash still shows if its spells have diverged |
| **None, with `--no-followers`** | 0 | The operator's choice. A planned move still copies the state |

The jams and [the floor's changes](probe-costs.md#a-second-pass-down-the-profile) together took both nodes from 6.61 to 6.02 µs a probe, in one run of both at once.
The floor's share is about 4 of those 9 points, by the offline runs. Four clusters then ran at once, with 300,000 drivers each, and were timed from the 90th to the 130th second. That is one run.

| Two traffic nodes | µs a probe | Page faults a second | MB |
|---|---|---|---|
| 0.10.0, which has no followers | 3.40 | 725 | 848 |
| With followers, before | 7.01 | 2,506 | 1,792 |
| Now | 6.61 | 1,941 | 1,758 |
| Now, with `--no-followers` | 3.87 | 1,370 | 919 |

So **a follower still costs seven tenths of its owner**, as exactness leaves no way round its matching. And **an owner costs 14% more than in 0.10.0**, where the aim was no more than in 0.9.0.

## Promotion

The 6.8 s above ran until the seal was in service, which includes a lease of 1.5 s and staging. `bench/freshness` now counts until the commit.
These are 3.9 M segments and 400,000 drivers on five cores of a busy machine, before any change.

| From the kill, s | Step |
|---|---|
| 1.4 | The leader finds the node silent |
| 1.55 | All 16 followers are owners |
| 2.9 | They have sealed. Of 2 CPU seconds, the border's layout took about a quarter and the first checkpoint a fifth |
| 3.1 | The commit |
| 4.8, 4.7, 4.9 | In service, in three runs |

The oldest answer was 9.3, 9.3 and 9.4 s, against 7.6, 7.0 and 7.2 in calm. After the changes, with an ingest node killed too, the commit came after 3.1 s, and the ages were 9.7 s against 7.2, and 7.8 as the regions moved back. So both aims are met at this size. **At 120 M segments they are not:** on full machines, promoted followers took 10 to 18 s to restore.
Laying out the border ahead would cost every follower 25 bytes a segment, and layouts in the map file spare most of that time for nothing. Going on with the last owner's checkpoint would save 0.2 s here, but its blobs may be gone by the commit. Neither was built.

**Zones.** The third of the bytes that crossed zones was [15 kB/s of heartbeats and manifests](zones.md#measured), and live reads already stayed in their zone. But any read that hit its size limit sent the next to another zone.
Now only a replay does, or a backlog that has lasted for 2 s. That was not measured.

## Moves, and a node that is behind

[Later rules](owners-first.md) replace some of these.

A rebalancing now names a successor, which becomes the region's follower, and gets the region once it has caught up. It does not wait if it cannot follow, if the owner is 5 s behind, or after a minute.

A run at 120 M segments showed how followers fed an overload. Every driver jumped at once, and the owners fell behind. Followers kept their cores although they had a low priority, lost track, and took new copies, each of which paused an owner for 2 to 5 s.
The planner moved regions between nodes that were all behind. Pushes were refused for 100 s. In calm it had also made five moves in four minutes, at two copies each. Now:

- While an owner has had a backlog for 3 s, its node repeats no steps, takes no copy and gives none to a follower. After 30 s its followers must copy again, and until then they can be promoted only with an old state.
- No region moves to a node that has one 5 s behind.
- While the busiest node's owners use under 40% of its threads, a region moves only to a node with under 70% of its work.
- [The jump itself is cheaper](probe-costs.md#when-every-driver-jumps).

These rules were not enough, as the next section shows.

## An overload, made small

Two traffic nodes of two threads shared one core, with 1.9 M segments, and `kestrel simulate` sent a burst of 5 M probes. With 500,000 drivers the core was 75% busy in calm.
A jump of that fleet did no harm even before the rules above: followers fell 12 s behind, and no answer aged. The burst did. Neither build had recovered after 110 and 150 s, and answers became 73 s old without the rules (on one thread a node) and 113 s with them.

| What kept it going | How it showed | Now |
|---|---|---|
| **The crowd's phones fall silent, and each was compared with thousands near it** | A minute after the burst, the region's backlog stood still for 10 to 15 s at a time, with `SilentLines::review` high in the profile. The leader took the owner for stuck, and the next owner met the same | The search skips blocks of cars that fell silent too early to matter, looks at the nearest first, and stops at the first that settles it. The verdicts are the same |
| The burst's region moved | The last owner goes on until the next has caught up, so both matched the backlog | A region stays if it is, or has just been, over 5 s behind and twice as far as another on its node |
| A follower that had stood still was promoted beside a living owner | The backlog rose from 0.7 M to 2.5 M | Over 10 s behind, it first asks that owner for a copy |
| Copies began the moment that owners had caught up | One took 30 s of a full core, and its node fell behind again | They wait for a quarter of the time that the node was behind, up to 20 s. A follower's copy is packed at a low priority, and turned into columns about twice as fast |
| A node counted as behind only while its reads were full | A read holds 8 MB of a log, which is many seconds of a small fleet | A slice that takes 3 s with its wait counts too |
| A stalled region went to a node that was as late, and a lost node's to followers that had long stood still | In the simulation | The former goes only to a node that is half as late, and the latter to the lightest that is not behind |
| A move waited a minute for a copy that its node refused, as another region there was behind | In the simulation | It does not wait |
| A loss starts takeovers and new followers' copies at once | From the code; not timed | Copies wait for the takeovers, for at most 20 s |

With 350,000 drivers, both builds ran at once on a core each, and changed cores between runs. The machine was very busy. The changes were timed only together.

| | Before | Now |
|---|---|---|
| From the burst until answers were as young as in calm, s | 125; over 145; 95 | 65; 50; 45 |
| Oldest answer, s | 62; 65; 45 | 50; 40; 38 |
| Until every region had a follower again, s | 155; 105; 120 | 95; 75; 70 |

The build from before all these rules had not recovered after 140 s, in one run. Matching the backlog itself takes 45 to 60 s of that core in both, so what has gone is the relapse after it. With 500,000 drivers, one run before the fourth change still had ages of 17 to 36 s after two minutes. The final build was not given that burst.

Turning 1 MiB into columns took 0.6 to 1.0 ms and now takes 0.3 to 0.5, but 0.7 for rows of 12 bytes. Turning it back took 0.9 to 2.0 ms, and now takes 0.35 to 0.8. Each is the range of three runs in turn, for ten widths.

**Left.** A draft that takes seconds does not make followers stand still, as a continent's might then never move. An owner that is busy in one long job still looks stuck after 12 s.
While the burst was refused, the simulator's steady batches waited behind it in the same client, and up to 400 failed.
