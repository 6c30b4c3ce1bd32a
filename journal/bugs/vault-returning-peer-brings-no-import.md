# A returning peer brought back no import

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** A store had stopped after a restore. The node that had the data was started, and the store went on by itself with the closure, but without a confirmed import: a trip of 511 s took 116 s, not degraded.

**Cause.** The rescue gave again the overrides and the orders about maps of the manifest that was left behind, and never looked at its weeks.

**Fix.** The rescue goes through [the list of what is confirmed](../one-list-of-what-is-confirmed.md#weeks-after-a-fork). `WeekRescue` offers each owner the tables that its week misses, carried over if the map has changed, and the stop ends only once a snapshot has them.

**Tests.** `LostImport.*`.

**Cost.** A stop lasts one or two snapshots longer if a week was lost. Such an offer is made only from feature level 4, so in an upgrade the store stays stopped until that is finished or the loss is accepted.

**The case's control.** It later failed with "the store does not stop", and the case was at fault. Its power cut only kills the nodes, so the [default anchor](../safe-default.md) in memory sees the restore, and the old disk never votes. The import was then kept in both its stories.
With those anchors deleted and `--trust-disk`, the store forks and stops as the case expects, and the import came back in both. Each variant ran once.
