# A kept metric makes overrides late on a crowded node

Status: open, and made rarer. Found by a tester (a model) while testing forecasts.

**Seen.** `tests/promises/run.py --timing loose --load 0.2 --calm 8 --seed 6 --ingest 3 --query 3 --metrics --keep-metric --faults kill_query:6,switch+freeze_traffic:6,kill_leader:6` breaks L6 on three cores that other work shares.
Answers are degraded, as an override is over 10 s late. There were 245 such answers, then 35 with the change below, and none without `--keep-metric`. Each is one run. It was not tried on idle cores.

**Cause.** `MetricKeeper::renew` held the staging thread for up to 3 s, until every metric in demand was renewed, and not only the kept ones. That work gives way to calls.

**Done.** It holds for only a second if the snapshot in service lacks a closure that would otherwise be late.

Beyond that second it waits for the kept metrics alone, and stops as soon as a later snapshot brings a closure that would be late.

**Open.** That last change has no test of its own. In one run of the command above L6 held, but the machine was so crowded that calls were refused, and the run was not valid.

**Way round.** Leave the query nodes some idle CPU, or do not use the flag.
