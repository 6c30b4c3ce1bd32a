# A street that had opened stayed closed to a tour until the half hour ended

Status: fixed. Found by a tester (a model).

**Seen.** Minutes after a street's hours of closure had ended, a route for now took 71 s through it. With a dwell of 30 s at an earlier stop it went round in 310 s, and `Navigate` called the driver's route `closed`.

**Cause.** Each leg after the first has the metric of its slot, and a slot had the timed rules of all its 30 minutes. Overrides already counted only the minutes that are left.

**Fix.** From feature level 4 on, the slot that is under way has the rules of the minutes from its seal's on. That mends every departure in that slot, and not only tours.

**Not chosen.** Legs that leave within some minutes could take the live metric. They would then miss a closure that begins during the stop, which is worse.

**What is left.** A road that closes later in the slot is closed for all that is left of it, as the manual says.

**Test.** `SlotRules.ARoadThatHasOpenedIsOpenForTheRestOfItsSlot`.

**Cost.** That slot is made again each minute. It already is with each new seal or forecast, wherever there is traffic. On a map with forecasts, a road opens to departures up to 65 s late.
