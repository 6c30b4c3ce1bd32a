# A blockage was lost when the cluster's slow clocks were put right

Status: fixed. Found by a tester (a model). 0.9.0 has it too.

**Seen.** All nodes' clocks were 200 s slow. From 160 s after they were corrected, a blocked tunnel had free flow, unmarked.

**Cause.** To such a cluster, every phone has [a fast clock](tick-fast-phones-hide-blocked-tunnel.md). Why the blockage showed and then went was not traced.

**Fix.** None of its own. The tester's case passes since that fix and [the one for late feeds](tick-late-feed-shows-no-tunnel-jam.md).

**Test.** Those fixes' tests. None steps the cluster's clocks over a tunnel.
