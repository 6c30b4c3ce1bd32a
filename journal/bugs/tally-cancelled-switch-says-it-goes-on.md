# A cancelled switch said that it went on

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** `map rollback` cancelled a waiting `map switch` before the next snapshot. The switch waited out its timeout, and then said that the cluster goes on.

**Cause.** The command noticed a later order only after a status had shown its own.

**Fix.** While the status does not show its order, the command reads each new snapshot's manifest, and ends if that has a higher version of its kind.

**Tests.** `test_a_switch_ends_if_it_is_cancelled_before_it_has_seen_its_order` in `map_switch_test.py`.

**Cost.** The command fetches a manifest or two more.
