# Closures at a large zone stranded pickups and drivers

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** Closing one street in a destination-only area of over 1,000 segments moved pickups out of it, and a driver on a
closed lane beside it had no route.

**Cause.** The zone's copies lead nowhere, but there were 1,000 of them, so they passed for a network.

**Fix.** A network is a strong component, and its size counts no copies.

**Tests.** `LargeZone.*`, and the `Reference` tests, whose maps get their zones from the importer.
