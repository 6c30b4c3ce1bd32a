# How long an override lasts when clocks step

## The problem

A duration was turned into a date when the override was set. So [slow clocks cut a closure short](bugs/vault-slow-clocks-cut-closure-short.md): one of 85 s lasted 17 s.
An override that the calendar had ended was kept aside only until its end by the cluster's time. But that time [leaps with the calendar](bugs/vault-fast-clocks-at-restart-end-closure.md) when all ingest nodes restart, and [a backup left such overrides out](bugs/vault-backup-under-fast-clocks-drops-closure.md).
The promises and their checker had been loosened to allow the first two.

## The design

`snapshot/overrides/lifetimes.h` decides every start and end. An override with no start has an end by [the cluster's time](one-time.md), which the node that takes the request fixes. Its listed end is that stamp by the present calendar.

The cluster's time is exact but for outages of all ingest nodes, whose length the calendar tells. Each override adds up that downtime. If the calendar later falls below the lead that it had when the override was set, or when the nodes went down, it may have been ahead when it told the downtime. So as much of the downtime stops counting.
An override is dropped for good only once it has had its time with no downtime counted.

## Options

Only the chosen ones were built.

| Question | Option | Outcome |
|---|---|---|
| When it ends | Once both the calendar and the cluster's time are past its end | It needs no count of downtime, but a closure that is set under clocks a year ahead would last a year, as it did |
| | By running time alone | A closure of an hour would hold again after a night's outage |
| | By the cluster's time, less the downtime that the calendar takes back | Chosen |
| Which leads may have been right | Every one since it was set | After any brief step forward, a later real outage would never count |
| | Those when it was set and when the nodes went down | Chosen |
| What a backup holds | The list of lapsed overrides, with their stamps | A new format, and the stamps mean nothing in the restored cluster |
| | Ordinary overrides with the latest date that may be right | Chosen. The restored cluster keeps each aside for its whole duration |
| The feature level | Level 4 | It would have kept the old rules for upgrades. A leader of 0.11.0 hands the new field on, so the new rules apply from level 3. That it misreads nothing [was wrong](bugs/upgrade-clock-faults-end-closures.md), so they trust only the calendar until level 4 |

## What stays, and why

Take an override that is set under clocks four minutes slow. All ingest nodes go down for a second, and come back with right clocks. Now take right clocks, and an outage of four minutes and a second.
The nodes store the same and read the same clocks in both, so no rule can make downtime count in the second and keep the override in the first. It then loses as much as the clocks were slow.
Likewise, downtime that slow clocks hide does not count, and the override ends that much later.

An override with a start that is set under fast clocks has its time sooner by every clock of the cluster. The last 100 with a start are therefore kept aside for a day more, which covers any wrong time zone.

## Cost

An override takes about 15 bytes more in each manifest. The blobs of one that has ended stay for as long as all nodes were down in its life, or for that day.

## Tests

`Lifetimes.NoStepOfTheClocksShortensAClosure` sets closures, steps the clocks and cuts the power at random, and compares with the true time. The checker's rules O1 and O6 no longer excuse any step of running clocks, or a closure that stays lost after a restart.
