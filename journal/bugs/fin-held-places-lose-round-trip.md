# A round trip was lost if its phone held each place for minutes

Status: fixed. Found by a tester (a model), in a fix that was never released.

**Seen.** Trips of 4 to 10 km lost much of their length if each place was repeated until the next, two or three minutes later.

**Cause.** The repeats passed for [a parked car's strays](ride-parked-car-billed-for-repeated-stray.md), and with no times for [stands between lone leaps](ride-untimed-round-trip-loses-fare.md).

**Fix.** Repeated strays last a minute at most. With no times, a car only stands if each leap begins or ends at its first place.

**Test.** `Fare.AndOneWhosePhoneHoldsEachPlaceForMinutes`.

**Cost.** A parked car is billed for a stray place that is repeated for over a minute.

**Settled.** A far place that is repeated for long enough to drive there and back [cannot be told from a round trip](../explaining-traces.md#what-cannot-be-told-apart). It is billed with gaps. A shorter one is left out.
