# Mud and other unpaved roads were driven at the full limit

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** 77 km/h on `surface=mud`.

**Cause.** A list of seven values, compared whole.

**Fix.** The list has 21 values, and any part of a list or mixed value counts.

**Tests.** `Ways.EveryUnpavedSurfaceIsSlow`.

**Cost.** Maps must be built again.
