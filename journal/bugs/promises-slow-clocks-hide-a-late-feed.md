# Slow clocks hide a late feed

Status: fixed beside a prompt feed, by [the senders' clock](../senders-clock.md). A lone late feed cannot be told from a prompt one. [A power cut](clocks-downtime-hides-a-late-feed.md) needed a further rule. The rest describes the fault before that. Found by a tester (a model), with `tests/promises`.

**Seen.** 95% of a town's cars were sent 60 s late, and its answers were rightly 66 s old. Every node's calendar then stepped back by 90 s, while the senders' clocks stayed right.
Until the clocks were put right, the town's answers were 5 to 9 s old and unmarked. A step of 20 s gave 46 s. Feeds that were thin, repeated, silent or 12 minutes late stayed marked.
0.10.0 does the same: under a step of 90 s, its answers were 6 to 9 s old and unmarked.

    tests/promises/run.py --seed 9 --ingest 3 --query 3 --teams one --timing loose --load 0.1 --calm 22 --gateways --trips --feeds-fail 45 \
      --faults none:85,step_back:35,step_back+power:30,step_forward+all_traffic:20,step_back+switch+kill_leader:30

**Cause.** Only the calendar says [how late a fix is](../one-time.md#the-invariant). The late fixes now came 30 s early, which passes for prompt fixes of phones whose clocks are 30 s fast.

**Why the cases look the same.** Take a cluster whose clocks are 90 s fast and are then put right. Its town's cars are all prompt, and most of their clocks are 30 s fast. It gets the same fixes at the same readings of its clocks.
Adding each step back to all later lateness would mark every healthy feed for good after such a correction.

**What could still be done.** Where most senders' clocks lead the calendar by the same amount, that lead could count as the calendar's error, as it does after a power cut. That would have caught this run, in which the other towns were prompt.
It need not mark a healthy feed after a correction, as right clocks then have no lead. But it would make right phones look late beside a majority of fast ones, and it cannot help if the only feed is late. It was not built.

**Bound.** An age is too low by at most as much as the clocks are slow. From five minutes on, prompt probes are rejected, so those feeds are marked. The rule for A8 holds answers to that bound, and prints each case as a note.
