# Isochrones and metrics do not go round a cut between query nodes

Status: open. Found by a tester (a model) while testing 0.9.0.

**Seen.** Two query nodes held a region each, and the link between them was cut. A plain route across both took 0.1 s. An isochrone, a route with `avoid` and a departure got `unavailable`, some after their whole 3 or 30 s.

**Cause.** `serve_connect_api` relays six kinds of piece, and lacks `Draw`, `Plateaus` and `Border`. The balancer takes the relay's `unimplemented` as final.

**Fix.** None was tried.

**Test.** `relay_test.py`, which is expected to fail. It makes no cut, and asks an ingest node for each kind of piece.
