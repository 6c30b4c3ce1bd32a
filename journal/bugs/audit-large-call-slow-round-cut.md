# A large call takes seconds to go round a cut between query nodes

Status: open. Found by a tester (a model) in the promise check, seed 1302.

**Seen.** With five query nodes in teams of several, all cut from each other, a 2 x 13 matrix with distances took 7.5 s and then 3.8 s on one
node, against 0.02 s with no cut. 0.5.0 took 3.8 s both times. A caller that waited 4 s failed.

**Cause.** By reading, `Balancer::start` gives a large call an eighth of its 30 s before it tries another way.

**Tried.** Nothing yet.

**Test.** `Split.ALargeCallGoesRoundACutSoon` is expected to fail.
