# Behind nginx, a rolling restart near full load loses calls

Status: open. Found by a tester (a model) under [the mission load](../../docs/scale.md#failures), with 0.5.0.

**Seen.** It also shows on four cores, with a map of 200,000 segments:

    bench/balancers --map MAP --balancers nginx --via grpc --clients 400 --scale 0.035 --up '--query 3 -- --threads 1 --stop-delay 5' --faults restart

Every node then shares two cores. In 7 of 8 restarts (two had the default stop delay), from 116 to 12,518 calls missed their 300 ms, and in 5 some were matching
calls. The settings of 0.7.0 and today's did alike. The same load through the C++ library lost none in two restarts, nor did nginx at `--scale 0.02`.

**Cause.** Not traced. The errors are those of an overload. nginx needs a connection for each call in flight, which costs a node more, and it sends a call up to three
times once answers [slow to 100 ms](../stalls.md#balancers). A node that is starting may be enough to slow them.

**Test.** None shows it, as that takes cores that nothing else uses. `test_nodes_restart_in_turn_even_behind_stock_checks` in `tests/end_to_end/balancers_test.py` covers a light load.
