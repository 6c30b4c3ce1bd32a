# Counting instructions in CI

The traffic node's CPU doubled between 0.5.0 and 0.8.0, by two fixes that nobody timed. Times on shared machines move by a third, and their VMs have no hardware counters.
So `bench/counts` has Callgrind count a fixed piece of work, and CI fails at 5% over a budget. It also fails at 10% under, or a gain would leave room for a later loss.

| Option | Verdict |
|---|---|
| A whole node under Callgrind | It would cover HTTP and seals, but leases, batching and labels follow the clock, so counts would not repeat. Not built |
| **The engine and the traffic model in one thread, with fixed seeds** | Two runs agreed in every digit, and each takes 23 s |

Callgrind has no AVX-512, so it counts the AVX2 kernels. It ignores prefetches, so it counts the lines that are read, and not the waits for them.

## A budget that was raised

A matching call's misses went from 2,344 to 2,469, which failed the check. By function, most of the rise is in [the paced search](served-call.md): `Onwards` has 32 more, `leave_blocks` 29,
and the rounds of hubs about 30. That search is 6% to 9% faster in process, since its misses overlap, which the simulated cache cannot show. So the budget was raised.
Between builds in which the search did not change, the count lay from 2.9% to 6.9% over the old budget.

A probe's misses rose by 2.4% to 73.9, as each estimate now looks for [cars that are silent in tunnels](late-jams.md#blocked-tunnels). That budget was raised too.
