# Navigate failed partway through a restriction when the road ahead closed

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The best route started on the copy that binds the driver to the restriction. With the only lawful road closed, that copy
led nowhere, and the call failed with `not_found`.

If barriers have shut the copy in, or leave no route from it, the best route now starts on the original, as `Route` does.
A driver on the copy within 6 m of its end also no longer gets the junction's other arms, which included the banned one.

Cost: such a driver may be sent round the banned turn, as the only way that enters no closed road.

Tests: `PlacingOnAViaWay.*`.
