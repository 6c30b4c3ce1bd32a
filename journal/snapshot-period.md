# A period that grows with the map

## The problem

Staging costs copies × segments ÷ period. Nine query machines held 120 M segments three times, and staged them on 4.6 cores with few calls, and on 8.2 at half of
a platform's load. The aim was 3. Three copies are the least that outlast a zone, and [a segment's cost](staging-cost.md) has no factor of two left, so the period is what remains.

## Options

| Option | Verdict |
|---|---|
| A period of 15 s throughout | Rejected by the sums in `timers.h`. A speed override would take 20 s to show, recovery from a power cut 35 s, a stuck leader 36 s and a lost feed's alert 130 s |
| Seal every 5 s, and put only every third snapshot into service | Not built. No ingest timer would change, but the rule would lie in the protocol of leases, and owners would save nothing |
| A period from the staging time that nodes measure | Not built. Labels come and go with the period, so it would feed on itself, and an operator could not foresee it |
| **The leader rests between rounds of 5 s, while all is calm** | Chosen |

The rest comes on top of the period, and anything amiss ends it. So every timer for a failure still counts in periods of 5 s, and the judge of owners is unchanged.
The manifest says how long a rest may follow it, so owners hold on as much longer, and labels are weighed against the calls of the whole period.

| Ends the rest | Why |
|---|---|
| Any order, an override's start or end, or a drain | It shows within 10 s. The leader looks twice a second, and a look that fails or is late counts as news |
| A region whose owner changes, a new leader, clocks that disagree, a map switch | Recovery takes 20 s, and no rest follows for that long |
| A famine, or one that 15 s more of silence would bring | The alert comes within 120 s, and a feed that returns shows at once |
| A seal that is late by three fifths of the long period | Its owner may be stuck |

## A stuck leader

At first the other ingest nodes added the manifest's rest to their patience. So a leader that was alive but stuck kept its place for 10 s longer, even if an override had ended its rest at once.
Now the publisher vouches for its rest in the heartbeats, and only while its looks at the store find nothing new. Patience counts from the last such word, and ends 19 s after the last commit whatever the leader says.
That leaves the round after a whole rest 3 s for seals and nearly 1 s to commit, where other rounds have at least 1.5 s. A needless election costs only the next rest. A period of 14 s would have kept the 1.5 s, for 7% more staging.

## How long

The leader counts 100 ns for each held segment, and wants staging under a tenth of the query threads. I first had only that rule, with 75 ns. But 120 M on twelve nodes of 8 cores
is 5% of each, so the case that mattered would have kept 5 s. So one copy must also stay under three quarters of a core. That gives 5 s up to 41 M, 8 s at 60 M and 15 s from 109 M.

## A wrong guess: that a late seal is trouble

At first any late seal ended the rest for 20 s. A real cluster with one thread for its owners then rested in only 2 of 13 gaps. And on the continent the slowest seal takes 4.4 s, where a round waits 3 s,
so it would never have rested. Slow owners gain most from a rest. Late seals now go into an extra snapshot, in which only their regions are staged.

That brought a bug. An extra snapshot lists the orders that have come since its round began, but its seals lack them. The leader's next look then found nothing new, and the override waited for the whole rest.
On the continent, where every round has an extra, that would have been over a quarter of all overrides. Now an extra that enters an order ends the rest, and no extra begins one.

## What it gains and costs

One node of each role, with one thread each, served 20 M segments, 200,000 drivers and 1,450 calls a second. So the leader chose 15 s. The runs took turns on a shared Xeon, and each was measured for 30 or 60 s.

| | `--snapshot-period 5` | Default |
|---|---|---|
| Staging, cores | 0.125, 0.122, 0.115 | **0.086, 0.085, 0.093** |
| The traffic node, cores | 0.42, 0.41, 0.50 | **0.30, 0.30, 0.29** |
| The snapshot's age: median, s | 7.0, 7.1, 6.5 | 13.4, 13.8, 14.3 |
| At worst | 9.4, 10.1, 9.0 | 21.3, 22.8, 22.9 |

That is only 1.4 times less staging, where I had expected 2.4. So few calls repay no labels, and customizing follows what has changed, which is more in a longer period.
Labels cost the same for any period, so with them the bench gives [2.4 times less](staging-cost.md). Scaled so, the continent's 4.6 and 8.2 cores become about 3.3 and 4.5. **By that count the aim of 3 is missed.** It was not measured at 120 M.

The starting study scored accuracy on Porto, with three seeds. I did not repeat that.

| Period | Error of trips; of pickups | Median time to show a jam | Jams shown within 120 s |
|---|---|---|---|
| 5 s | 3.86%; 4.41% | 21 s | 99.0% |
| 10 s | 3.87%; 4.47% | 25 s | 99.0% |
| 15 s | 3.92%; 4.52% | 29 s | 99.0% |

In simulation a batch waits under 16 s for its snapshot, and 22.6 s if its owner's jobs each take 2 s more.

## Copies

In that run of the continent, the hot regions grew to nine copies, one on each machine. I left the rule alone. A downtown with 30% of the calls puts 53% of a team's work on one of three members,
and two thirds of the slowest 1% of matching calls had taken a second hop, which those copies spare. Labels began at the same load, and the run does not tell their share of the 8.2 cores from the copies'.
[The budget of copies](copies-by-demand.md) still counts 5 s, as that period comes back in any trouble.

## Why it seldom began at full size

In [the third run](where-the-time-goes.md#the-third-run), 3 of about 63 rounds had a whole rest. The cause was [a plain bug](bugs/brink-longer-period-never-begins.md): looks for orders read all the probes between them.

| Option | Verdict |
|---|---|
| A look reads to the end | Alone, it would read 30 MB a second on the store's loop, and much of that from the disk |
| A log or an index of their own for orders | A new format, where the logs' counts of backlog already say which stretches have an order |
| **Reads pass over the stretches that have nothing for them** | Chosen. It also serves each round's search, and each change of an override |

Every other condition was then read against that platform.

| There | Does the rest hold? |
|---|---|
| Seals take 3 to 5 s, and a round waits 3 | Yes. The late ones go into an extra snapshot. Only a seal that takes 9 s counts as trouble |
| Staging takes 5 s | Yes, as the leader does not look at it. But labels that were put off, and the extra snapshot, [each wasted work](staging-cost.md#a-second-attempt) |
| A zone is lost | Yes, from 20 s after its regions have settled. `Rest.ItComesBackWhileAZoneIsLostAndTheOtherOwnersAreSlow` loses a node of each role |
| The hot downtown moves | Copies on query nodes do not count. A region that changes its owner for the sake of balance does |
| A place's feed is lost | No, for as long as that lasts, however small the place |

The last two stay, as the docs promise 5 s during such trouble and for 20 s afterwards. In simulation the minute after a planned move had 8 or 9 snapshots, where a calm one has 4.
[With no wait after such a move](../experiments/rest_after_moves.patch) it had 6 or 7. No bound on a jam, a closure or a receipt needs that wait, so it is the first thing to give up if owners move every minute or two.

### What it does to ages

`bench/split_map` ran on 6 M segments, once at each period. Its owners shared a core with the tools, so at 15 s seals were late in nearly every round, and the rest held all the same.

| | 5 s | 15 s |
|---|---|---|
| Staging on three query nodes, cores | 0.108 | 0.054 |
| From a probe to its snapshot: median; p99, s | 6.7; 9.3 | 14.4; 21.9 |
| The oldest answer, s | 17 | **37** |

With one query node and no late seal, the oldest answer was 33 s on that map, and 20 s on a map of one region. So the stated age has two periods in it.
By the code, a place where regions meet can need its neighbours' drivers for its quorum, and their news comes with the next round's request. **So at 15 s the target of 30 s for the oldest answer is missed, even in calm.**
The traffic in those answers is not that old. Passing news on during a rest would mend it, but needs a call to owners that makes no seal, and was not built. By these sums a period of 10 s would just meet the target at full size.

## Left over

A replica that lags is kept out of rotation for 6 s, which was meant to span a period. At 15 s, one that is late with every snapshot comes back between them.
Keeping it out for longer would make it count as stuck after one lapse, and move its regions.
