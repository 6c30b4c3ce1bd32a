# A large call took seconds to go round a cut between query nodes

Status: fixed. Found by a tester (a model) in the promise check, seed 1302.

**Seen.** With five query nodes in teams of several, all cut from each other, a 2 x 13 matrix with distances took 7.5 s and then 3.8 s on one
node, against 0.02 s with no cut. 0.5.0 took 3.8 s both times. A caller that waited 4 s failed.

**Cause.** A node says nothing while it works on a large call, so the caller could not tell it from one that was frozen or cut off. It gave each
an eighth of the call's 30 s. A shorter wait would have had every slow call worked on twice.

**Fix.** While a large query waits, `client::Watcher` asks its node for `/live` every 100 ms, unless the node has been heard. If that gets no
reply in 300 ms, the call goes on at once. Time in which the caller's own thread was busy does not count. The same case now took 0.81 and
0.41 s, in one run. The C++ client leaves a frozen node in the same way.

**Test.** `Split.ALargeCallGoesRoundACutSoon` and `ALargeCallLeavesAFrozenNodeSoonAndComesBackToIt`. Two more beside them hold that a node at
work gets no second copy, and that one which refuses gets few.

**Cost.** Up to ten small requests a second from a thread to each node that has one of its large calls. A stall of over 300 ms has a large
call worked on twice.
