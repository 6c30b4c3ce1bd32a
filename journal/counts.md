# Counting instructions in CI

The traffic node's CPU doubled between 0.5.0 and 0.8.0, by two fixes that nobody timed. Times on shared machines move by a third, and their VMs have no hardware counters.
So `bench/counts` has Callgrind count a fixed piece of work, and CI fails at 5% over a budget. It also fails at 10% under, or a gain would leave room for a later loss.

| Option | Verdict |
|---|---|
| A whole node under Callgrind | It would cover HTTP and seals, but leases, batching and labels follow the clock, so counts would not repeat. Not built |
| **The engine and the traffic model in one thread, with fixed seeds** | Two runs agreed in every digit, and each takes 23 s |

Callgrind has no AVX-512, so it counts the AVX2 kernels. It ignores prefetches, so it counts the lines that are read, and not the waits for them.
