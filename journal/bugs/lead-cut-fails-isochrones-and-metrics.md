# Isochrones and metrics did not go round a cut between query nodes

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** Two query nodes held a region each, and the link between them was cut. A plain route across both took 0.1 s. An isochrone, a route with `avoid` and a departure got `unavailable`, some after their whole 3 or 30 s.

**Cause.** `serve_connect_api` relayed six kinds of piece, and lacked `Draw`, `Plateaus` and `Border`. The balancer takes the relay's `unimplemented` as final.

**Fix.** It relays all nine, from a list that stands beside their declarations.

**Test.** `relay_test.py`. It makes no cut, and asks an ingest node for each kind of piece.

**Cost.** Those pieces pass through an ingest node during such a cut.
