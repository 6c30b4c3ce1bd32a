# Behind nginx, a third of the pushes fail for as long as a query node is frozen

Status: open. Found by a tester (a model) with one Python client, while one of three query nodes was frozen for 60 s.

**Seen.** From 5 s on, 5 of 15 pushes failed with `deadline_exceeded`.

**Cause.** A push's first try takes 35 s. The client hangs up after 10 s, which nginx does not count against the node, so it keeps its turn.

**Failed attempts.** Up to 32 pushes at once first got tries of 1 s, and none of 180 failed in the same freeze. But a push that needs over 1 s was then sent three times,
or four over gRPC, which kept it over 1 s. Another tester (a model) showed that this [collapse](../push-collapse.md) is worse than the bug, so the tries were taken out.
Giving them only to pushes under 10 kB cured the narrow links, but not the slow disks.

| Failed pushes | Without short tries | With them | With them under 10 kB |
|---|---|---|---|
| Narrow links, gRPC | 0 of 240 | 171 of 210, and the links were still full 67 s after the thaw | As without |
| Narrow links, HTTP | 5, and normal after 60 s | 54, and no recovery | As without |
| Slow disks, gRPC, two runs of 400 | 0 and 0 | 123 and 8 | 82 and 125 |

Narrow links: three pushes of 316 kB a second used 46% of the ingest nodes' links of 10 Mbit/s, and those nodes were frozen for 3 s.
Other runs without short tries had a few failures and a slow recovery too.
Slow disks: ten pushes of 8 kB a second, and 500 ms for each sync. The caller waited for 10 s and never retried.

**Tests.** `test_nginx_soon_takes_a_push_past_a_frozen_node` in `tests/end_to_end/balancer_refusals_test.py`
is expected to fail.
