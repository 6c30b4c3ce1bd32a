# Late bicycles never count

**Status:** fixed in 0.11.1. A tester (a model) found it in 0.11.0.

**How it showed.** Rides that came 15 or 40 minutes late changed no speed, though bicycles' speeds are averages over a day.

**Cause.** A late passage was weighed by the cars' memory, and dropped after ten minutes, as its driver might be forgotten by then.

**Fix.** Its age now counts on its profile's scale, with no limit. Owners remember in memory for an hour when each driver was heard.

**Test.** `Profiles.BicyclesCountThoughTheirFixesAreFortyMinutesLate` and `FixOrder.WaitsAtLightsCountByTheirAgeAndOnlyOnce`.

**Cost.** See [each fix once](../each-fix-once.md), which also has the failed attempts.
