# The longer period never begins under a high rate of probes

Status: open. Found by a tester (a model), with real processes of 0.11.0, in 2 runs of 2.

**Seen.** With `--calm-period 15`, no fault and no order, snapshots stayed 5 s apart while 930,000 probes a second went into one ingest node's log. The log gave no reason. With the same probes spread over three logs, they were 15 s apart. At 660,000 a second in a log, one run of two lost the longer period.

**Likely cause.** `ClosureWatch::look` reads one page of the logs twice a second, and orders lie there among the probes. A page spans 4 or 8 MiB of each log, so the looks gain little or nothing on 11 to 15 MB a second. While more is left to read, `may_have_news` is true, and `Publisher::is_round_due` ends the rest. This is from the code and the control. By the same sums a closure's early round is lost too, which was not run.

**Why it stays.** No fix was tried.

**Test.** There is none. The simulated cluster really packs and matches its probes, and a minute at that rate is over 50 M of them. A test needs a smaller page, or entries that no owner reads.
