# `motor_vehicle=yes` lifted a country's ban on motorbikes

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A Thai motorway took a motorbike: 45 s for 284 s.

**Cause.** Any of the profile's own keys counted as a sign.

**Fix.** Only the key that names the vehicle does.

**Tests.** `Profiles.ACountrysLawClosesRoadsUnlessASignOpensThem`.

**Cost.** Maps must be built again.
