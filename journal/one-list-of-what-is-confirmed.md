# One list of what is confirmed

**The problem.** Testers lost a closure, an import or the learned week in five ways that needed no more than an upgrade or a restore. The backup, the restore, the rescue after a fork and the switch of maps each listed by hand what they carried, and the ledger's test knew only overrides.

**The choice.** `snapshot/confirmed.h` lists the kinds. The backup, the restore and the rescue go through it in a switch, so a new kind does not compile until each has dealt with it. A switch of maps copies the whole manifest, and so needs no list.

| Kind | Backup | Rescue after a fork |
|---|---|---|
| Overrides | All | Given again with their versions |
| Maps | The served one | Its orders are given again |
| Weeks | All of the served map's | The tables that the week misses are offered to its owner |
| Drains | None, as a restored cluster has other nodes | Only logged, as a drain has no version |

## Old commands

A backup is fetched by the command, which may be older than the nodes. Neither 0.10.0 nor 0.11.0 says in its call which release it is.

| Option | Outcome |
|---|---|
| Refuse a command that names no release | It would also stop every nightly backup by 0.11.0, whose command is sound |
| Send the blobs in the reply | A backup may pass 2 GiB |
| List all blobs as the `roads` of one more week | Chosen. Both old commands fetch those, and every restore passes over a week that has no region |

The list also protects kinds that come later, such as the overrides that are kept aside.

A restore compares the blobs with the names. Backups that the old command has already spoiled still hold their overrides, so `--accept-data-loss` restores the rest.

A backup keeps the earlier one if the cluster has no week or a newly damaged one, or has never drawn the version of an override in it. That catches the nightly backup of a cluster that was made anew by mistake. In another cluster or era, [versions prove nothing](bugs/backup-drops-lost-closure.md), and it goes by names.

## Weeks after a fork

A table holds the sums of many files, so one import cannot be taken out of it. The node that returns compares sources, and offers each table that has any which the week lacks.

| The week has | What its owner does |
|---|---|
| None of the table's sources | Adds it |
| Only tables that the lost one has grown from | Replaces those |
| Other files in the same table | Uses the lost one as a broken table, so the week is marked until those files are imported again |
| Other half hours of the live feed | Keeps the side that has heard more |

Taking the whole week of the side with the higher generation would have been shorter, but it drops the other side's imports in silence. Keeping the store stopped would not help where nobody has seen the fork.
A repeated import that only taught a new map's roads adds no source, so it is not brought back. Importing the file again mends that.

## The wider ledger

`WideLedger.*` adds removals, imports, batches, drains, switches, roll-backs and backups to the ledger's faults. The clocks step 8 hours ahead and back, and the cluster begins at level 2, 3 or 4. Each backup is restored into a new cluster, whose first snapshot is judged. Its nodes only report the older levels, so the old programs themselves are left to `last_release_test.py`.

Its first 130 seeds found the backup that lacked lapsed overrides, which a tester had found too, and [a new crash](bugs/ledger-covered-epoch-crashes-node.md).
They also showed two limits of level 2, which the ledger now allows for. Its ids are not paced, so the two sides of a fork can draw the same one, and runs without anchors therefore begin at level 3. And its notes name no era, so a query node cannot tell two salvaged stores apart.
Without anchors the ledger does not ask for drains, batches or orders about maps that no snapshot in service had.

### A thousand seeds

Each of the seeds 1 to 1,000 ran all three tests: to 776 at e5a8e7f8, and the rest with the fixes below as they came. Five failed, all after a fork or two salvages. None failed with anchors on other disks.

| Seed | What it showed |
|---|---|
| 163 | [A manifest in a rival store](bugs/ledger-manifest-is-committed-in-rival-store.md), which is fixed |
| 301 | [An import that goes with its only holder](bugs/ledger-removed-node-keeps-lost-import.md), which is open |
| 413 | One id twice, just after a step back and a restore, [as in seeds 81 and 553](bugs/ledger-step-back-gives-one-id-twice.md). It was not traced further, and now takes another course |
| 551 | One id twice, after two salvages at level 2. It was not traced, and no longer fails |
| 776 | One id twice, after a fork at level 2 with default anchors. That is the limit of level 2 above, which the test allows for only with no anchors, so this seed still fails |

At c9681c74 the tests caught 28 of the 29 bugs of `plant-store-bugs`. The random runs were tried only where no story caught one. `copies-differ-within` passed the stories and the seeds 1 to 400, so that line of `Log::append` has no test now.
