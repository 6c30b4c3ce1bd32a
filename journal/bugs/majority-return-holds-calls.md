# Calls were held for seconds as the ingest majority returned

Status: fixed. Found by a tester (a model) in the check of the promises: seed 91205 with `--load 0.25 --batches` broke B11, with calls of up to 1.9 s.

**Seen.** That record is gone. With two ingest nodes of three killed for 66 s and started again, plain calls took up to 2.6 s.

**Cause.** A node with no lease refuses a call within 50 ms, unless it knows when the next switch ends. It then tried the other nodes until the call's deadline. After such an outage none has a lease before that switch, which takes 1.5 s.

**Fix.** It waits only for a switch that ends within 2 s of its last lease.

**Failed attempts.** One went on refusing once a peer had refused for lack of a lease. The test failed with it, probably as no such refusal had come. Another held calls for the last 200 ms of the switch. But the first switch can be to a snapshot that gives no lease, and those calls still took 2.6 s.

**Test.** `test_they_are_not_held_for_the_switch_that_brings_the_leases_back`.

**Cost.** Those calls get 503 at once, where most were answered late.
