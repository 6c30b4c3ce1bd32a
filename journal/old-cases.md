# The cases of earlier bugs, run again

Testers have left 327 scripts, each of which shows one bug of an earlier release on real processes. A tester (a model) ran them on a4623a82, twelve at a time and at low priority, on a machine with a load of 120 to 220.
0.10.0 was the last release. Three cases that need the files or nodes of 0.8.0 were also run with that, and passed.

| Cases | Outcome |
|---|---|
| 310 | Passed at once. They include all that are listed as losing data or answering wrongly |
| 4 of the 5 `peak-` cases | Passed, one at a time on four cores at normal priority |
| `audit-query-cut-fails-matching`, `call-long-batch-never-ends`, `record-avoid-across-towns-times-out` | Failed by deadlines, with no idle core. Each passed its one further run, at normal priority. The first `avoid` of the last had taken 3.2 s of CPU, so it has no slack |
| `load-closed-district-overloads-nodes` | Gave no verdict, as its control was overloaded. It passed its one further run |
| `wire-timeouts-break-grpc-channel` | Could not start, as the run's folder lacked the npm packages. It passed with them |
| `traffic-backfill-degrades-live-feed` | **Fails.** Its backfill is not declared, and so [marks its town](feeds.md), which is the safe side and a known issue. A repeated batch does no harm |
| `audit-silent-jam-ends-early` | **Fails, in three runs of three.** No jam ends. But once the next jam joins their queue, nine streets take 259 s and one takes 235 s, where the case asks for 246 s. With 0.10.0 all take 259 s, and free flow is 52 s. [Since traced and fixed](bugs/audit-silent-jam-ends-early.md#it-came-back-as-a-lighter-jam) |
| `open-pushback-defeats-retry`, `client-examples-wait-out-one-refusal` | No verdict. They need large matrices to make a node refuse small ones, which it no longer does |
| `lead-batch-takes-new-fields-in-upgrade` | No verdict. It needs a live node of 0.8.0 beside a new one |
| `stress-slow-switch-never-ends` | No verdict, as its control found the disk too full to stage a map. The switch that it tests ended in 36 s, with no fresh start |
| `stress-switch-outgrows-sizing`, `peak-departure-matching-fails` | **Not run.** They need a map of 20 M segments, and 18 and 5 GB of disk |
