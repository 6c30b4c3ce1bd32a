# Closing a district overloaded every query node that held it

Status: fixed. Found by a tester (a model) while testing 0.5.0.

With a square of 18 km closed, a trip to its centre took 4 ms, and over 80% of the trips failed under a quarter of the
node's load. The cause, the fix and the tests are those of [pickups in a closed city](exact-closed-city-pickups.md).

In one run of the same load, no call failed with a square of 9 or 18 km closed. The trip took 1.1 and 0.4 ms, against
0.3 ms with nothing closed.
