# An upgrade from 0.8.0 ages a place whose parked phones have gone

Status: fixed. [Found](../independent-tests.md#left-open) by a tester (a model).

**Cause.** 0.8.0 stored a place's usual fixes, parked phones' included. The place is held to a quarter of those, which its moving drivers alone may never send.

**Test.** `UpgradedFeed.WhoseParkedPhonesHaveGoneStaysFresh` is an expected failure. It also shows that `--usual-drivers` makes the place fresh.

**Since then.** The rule of usual fixes is deleted. A seal of 0.8.0 opens with no ages, and one usual driver for every 30 fixes a minute. The expected failure passes.
