# A switch on a slow link went through without the week

Status: fixed. Found by a tester (a model).

**Seen.** With 1 Mbit/s to the traffic node, a departure of 1,418 s took 489 s after the switch, for good.

**Cause.** An owner gave a blob 5 s, and inherited without those that had not come. The publisher did not look.

**Fix.** The switch [waits for the week](../week-in-switch.md), and `status` says why. `WeekFetcher` lets a blob go on arriving between seals, and gives each try four times as long as the last took.

**Test.** `WeekInSwitch.ASwitchWaitsForItOnSlowLinksWhileTheOldMapIsPublished`, `CarriedWeek.*Forced*`.

**Cost.** A switch takes as long as its weeks do. A cluster with a week switches only once the next map's owners run 0.10.0.
