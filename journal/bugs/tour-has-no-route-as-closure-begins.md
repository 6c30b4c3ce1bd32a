# A tour had no route if it got to a stop just after a closure had begun

Status: fixed. Found by a tester (a model).

**Seen.** A one-way street's far end was closed from noon. A van got to a stop in its near part at 12:01, by a leg whose slot was 11:30, and the whole tour got `not_found`. 0.11.0 had a route if the stop lay within 25 m of the street's mouth, and none beyond that.

**Cause.** A stop is placed under the slot of the leg that arrives, which had no barrier there and so offered no moved place. The next leg found the van shut in. 0.11.0 started each leg afresh, and so backed the van out of a mouth, which [the new search](../tour-is-one-route.md) does not.

**Fix.** If no vehicle has a way on, the search goes back to the latest leg that ended after its slot, and asks for it again under the slot of its arrival. It goes on from there if that slot passes the stop otherwise. `Navigate` does the same. `verify` accepts such a leg if the stop differs between the two slots. It then checks each leg, but not that the tour had no other way on, nor that the whole is the fastest.

**Options that were not built.** Backing the van out of the mouth mends only the first 25 m, and makes it jump between two legs. Placing the stop under one slot and timing its leg under another would need two metrics in one job.

**Test.** `Tours.MoveAStopThatIsShutInByTheTimeOfArrival`, with the closure met on the first leg, on a later one, and with two stops in the street. The random tours across noon passed on 400 towns.

**Cost.** A tour that has a route at the first try does no more work. Another asks for at most one more leg for each that ends after its slot. The late leg is timed by the slot of its arrival and not of its middle, even if it is a first leg that would have had live traffic.
