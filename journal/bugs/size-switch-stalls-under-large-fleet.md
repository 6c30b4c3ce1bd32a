# A switch stalled under a large fleet

Status: four causes are fixed here, and overrides [no longer hold a switch up](../ending-a-switch.md). On saturated cores a switch is still slow. Found by a tester (a model).

**Seen.** With 20 M segments, a week and 2.5 M drivers, on 11 cores, a switch took 170 s and its roll-back had not ended after 200 s.

**Causes.**

1. Each region of a new map must cover all that any region of the last snapshot did. That moved on every round, so a seal that took longer than a round never met it.
2. An owner inherited traffic, and then carried its week over before it read on. After two minutes its probes were trimmed, and it began again.
3. Every seal of the next map was a checkpoint. Both maps' checkpoints took about 40% of the traffic nodes' CPU.
4. No manifest names the next map's blobs, so its whole week was stored in every round.

**Fix.**

1. Once only the newest batches are lacking, the served map's snapshots repeat the last one (`SwitchPause`), for at most 30 s and half of the time. Any order ends that, as does a region that is 50 s old.
2. The week is carried first, and the traffic inherited from the newest request. Such an owner also stays twice as long unasked, since the leader's time-out and a round took up its whole hold.
3. Only the served map's seals are all checkpoints, as a next region may have to inherit from them at any time.
4. An owner of the next map skips blobs that it stored in the last 17 s.

The switch then took 57 s and the roll-back 106 s, with no fresh start. The traffic nodes sent 1.0 GB in the switch, not 7.6. The four were not measured apart.

**Tests.** In that order: `MapSwitch.ItEndsUnderProbesThoughEverySealTakesLongerThanARound`, with `PausedSwitch.*`; `WeekInSwitch.ARollBackEndsThoughCarryingItTakesLongerThanProbesAreKept`;
`MapSwitch.TheNextMapMakesNoMoreCheckpointsThanUsual`; `WeekInSwitch.ItIsNotStoredAgainInEveryRound`.

**Cost.** At the end of a slow switch, traffic in answers can be 30 s older. A leader of 0.9.0 makes no pause.

**Left.** With tests and builds on the same cores, the switch took 78 s, and the roll-back had not ended after 200 s. Nothing started again, but its last region caught up only after 154 s,
and no pause followed in the time that was left. Why was not traced.
Until 0.11.1, no pause began within 10 s of an order. [Memory](stress-switch-outgrows-sizing.md) is another bug.

**Rejected.** Committing nothing during the wait: the leader would be replaced after 9.5 s. Keeping probes longer: they are drivers' positions.
