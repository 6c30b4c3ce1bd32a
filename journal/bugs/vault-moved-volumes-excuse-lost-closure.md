# A start from copies excused a lost closure

Status: fixed in 0.11.1. Found by a tester (a model), with real processes.

**Seen.** All three volumes came back on new machines, from a second before a closure that a running query node had noted. The store did not stop, and fresh answers drove over the closed bridge.

**Cause.** A start from copies records a loss for the gap in each log, so that receipts stay honest. `MissingSnapshots::lacks_order` took any loss with no rescue for one that an operator had accepted. That rule was older than eras, which now record the operator's word.

**Fix.** The rule is deleted. Only a given-up era excuses an order. A rescue also records the stretches of each log that its manifest had read, so that an order which is back can be looked up.

**A failed attempt.** Deleting the rule alone left a store stopped after a sound rescue (`LostData.StopsItThoughTheWitnessIsHeardLate`). The lost side had trimmed the order, so it lay in a loss, and a manifest that reached beyond that loss seemed to have passed over it.
The rule had hidden that. The stretches are therefore worked out when the manifest is put by, before the fork adds its own gaps. The older inference stays for what earlier releases have stored.

**Tests.** `MovedVolumes.ExcuseNoLostOrderUntilAnOperatorDoes`.

**Cost.** Such a store now needs a salvage. So may one that went through such a rescue under 0.11.0, once it is upgraded and while a query node still names that order. After a fork, the roster has up to 64 stretches more.
