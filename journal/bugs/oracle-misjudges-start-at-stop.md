# The oracle of E6 called right placings wrong

Status: fixed. Found by CI, which refused the second stage's work for it. The fault was the checker's, and no answer changes.

**Seen.** `promises.run.feeds` broke E6 for one point of 8,446: a route started 9.9 m behind its driver. The same run had passed on that commit before. The first stage had noted six such breaks as a lead, and left it.

**Cause.** A route starts at its first waypoint if the driver is just past that, over one junction at most. The oracle took the length of the waypoint's segment from the driver's own candidates, which hold only the road that wins. So it never accepted a waypoint before the junction. The sampler draws half of its points round a dozen roads, so about one run in some tens has such a route.

**How it was traced.** Aiming at the same point with 4,000 random waypoints showed nothing, as that script only looked for a first leg that is not empty, which was a wrong guess. Then the sampler's own oracle judged random calls to one quiet cluster, as fast as it could, and with every first waypoint near its driver. That showed three more faults of the oracle, each of which could have failed a run.

| Calls | Points | Called wrong | The rule that the oracle lacked |
|---|---|---|---|
| Routes with a near waypoint | 18,770 | 371 | The waypoint may be before the last junction |
| The same, after that fix | 23,180 | 5 | A route that starts at its waypoint could still make it on a later pass |
| The same with closures | 19,984 | 168 | A driver on a closed road turns round first, and may then be just past the waypoint |
| Matrices round closed roads | 48,960 | 2 | A pickup just inside a closed one-way street is met at its mouth, even past a nearer open road |

**Fix.** The oracle has those four rules, each as the manual words it. It is stricter in one way: a waypoint before the junction must be on a way that leads straight on into the driver's, where any segment of the driver's road had passed.
After that, 1 of 72,678 points of near routes was called wrong, whose waypoint had been moved, and the oracle now follows that move. None was of 57,600 round closed roads, nor of 160,480 in the sampler's own mix. A longer run found one pickup at a mouth whose road tied with an open one, which the oracle now allows.

The second of those rules was [a bug of the product](t-clients-driver-at-junction-stop-circles-first.md), and is gone from both.

**Tests.** Five in `tests/promises/oracles_test.py`, each with answers that must still be called wrong.
