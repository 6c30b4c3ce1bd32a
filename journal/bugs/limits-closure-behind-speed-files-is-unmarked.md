# A closure that waits behind speed files is late and unmarked

Status: fixed, in that such answers are marked. The closure is still late while the leader's link is full. Found by a tester (a model).

**Seen.** The leader received 20 Mbit/s, and 40 speed files of 1.1 MB were loaded. Routes crossed closed bridges for up to 63 s, in unmarked answers that were under 10 s old.

**Cause.** A round enters orders for a second, and publishes with the rest unread. Marks went only by the overrides that a manifest has.

**Fix.** From feature level 4 on, a manifest that leaves orders unread says since when it may lack any. Ten seconds after that, every region is overdue. `ManyOverrides.AnswersAreMarkedWhileTheLeaderIsOverTenSecondsBehindWithThem` shows it.
The first attempt did so only while a round had orders left over, and 6 closures of 10 stayed unmarked. The leader had read all of its own copy of the logs, which lagged. It now goes by the time up to which the store says that a read is complete.
Adding that time to the regions' ages was weighed. But admission, forecasts and map switches all go by those, and would have taken it for a backlog of probes.

**Cost.** Nothing tells what an unread order is, or where. So any backlog of orders that lasts for over 5 to 10 s degrades all answers until the leader has caught up.
