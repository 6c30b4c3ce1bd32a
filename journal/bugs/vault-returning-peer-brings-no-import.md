# A returning peer brought back no import

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** A store had stopped after a restore. The node that had the data was started, and the store went on by itself with the closure, but without a confirmed import: a trip of 511 s took 116 s, not degraded.

**Cause.** The rescue gave again the overrides and the orders about maps of the manifest that was left behind, and never looked at its weeks.

**Fix.** The rescue goes through [the list of what is confirmed](../one-list-of-what-is-confirmed.md#weeks-after-a-fork). `WeekRescue` offers each owner the tables that its week misses, carried over if the map has changed, and the stop ends only once a snapshot has them.

**Tests.** `LostImport.*`.

**Cost.** A stop lasts one or two snapshots longer if a week was lost. Such an offer is made only from feature level 4, so in an upgrade the store stays stopped until that is finished or the loss is accepted.
