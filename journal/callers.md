# Named callers

## The problem

[One door](one-door.md) kept an overloaded node working, but it could not tell whose calls were too many. Beside a flood of matching calls at twice the capacity, a
caller that sent 30% of it lost 93% of its calls over HTTP/1.1 and 65% over gRPC. Beside a flood of large calls its routes with steps had a p99 of 300 ms.
A token could change only with a restart, and nothing showed who used a node or where a slow call's time went.

## The invariant

An overload is one caller's. Each caller has its own lines, with their own states, and the caller that has had the least time for its share goes next.
So the lines of a caller within its share stay calm, and a calm line refuses no matching call. With one caller the queue does what it did before.
`Shares.ACallerWithinItsShareLosesNoCallToAFloodWhichGetsTheRest` checks this on random shares, costs, loads and kinds of connection, by what the callers saw.

## Choices

Only the chosen designs were built, so the reasons against the others are arguments.

| Question | Chosen | Not chosen |
|---|---|---|
| What is shared? | Measured time on each thread, as in fair queueing (`fair_time.h`) | Token buckets need a capacity, which varies tenfold with trails, and leave an idle share unused. Counting calls lets dear calls win |
| One line, or one for each caller? | One for each, with its own benching and shut channels | One line with fair picking would be losing or overloaded for all, and would serve the modest caller newest first and bench its connections |
| Urgency first, or the share? | The share, and urgency within a caller | With urgency first, any token's flood of matching calls would leave fares and navigation 3% of the time |
| A connection that brings several callers' calls | It is not held back, and the excess is refused call by call | Shutting a balancer's connection would shut the modest caller out too |
| How is a change to the file noticed? | It is read every 0.5 s, and a text counts once it has been seen twice | inotify misses a swapped link above the file. A file that is half written can be valid |
| How does a relay name the caller? | In a header, which counts only beside the secret. Nodes of 0.10.0 ignore it, and it changes no answer, so it waits for no feature level | Passing the caller's token on would fail calls while nodes have different files |
| The label of the unnamed caller | None, so today's series stay as they are | A reserved name |
| CPU time of small calls | The clock that is read anyway. It also counts time that the thread was preempted | A thread's CPU clock costs a system call, which only large calls pay |

## Results

By `bench/shares MAP --seconds 3`, at 1 M segments, with the node on one core. Both callers have a share of 1, and the modest one sends 30% of the capacity.
The machine's load average was 90 to 125 on 32 cores, and other programs ran on the same cores. So the capacity measured 2,100 to 6,700 plain calls a second, where it had been up to 11,000, and drifted
within a run. Idle p99s are several times their usual size, which flatters the second table. Each cell has three runs, or one where it has one number. Misses are bold.

**Beside matching calls at twice the capacity.** The target is that none is lost.

| Calls | Callers | Lost with one token for both | Lost with names | Its p99, ms | The flood got, % of the capacity |
|---|---|---|---|---|---|
| Plain | HTTP/1.1 pools with no bound | 4,220 of 4,521 | 0, 0, 0 of 1,900 | 81, 113, 68 | 77, 99, 136 |
| | The same, at a capacity of 5,300 | | 0, 0, 0 of 4,800 | 101, 224, 98 | 30, 19, 29 |
| | gRPC | 3,152 of 4,850 | 0, 0, 0 of 3,500 | 138, 87, 60 | 63, 94, 79 |
| | The library | | **360**, 0, 0 of 5,900 | none, 93, 41 | 53, 59, 66 |
| | HAProxy | | **Nearly all, three times** | | 45, 45, 51 |
| With trails | HTTP/1.1 pools with no bound | | 0, 0, 0 of 400 | 90, 38, 124 | 66, 88, 73 |
| | gRPC | | 0, 0, 0 of 420 | 44, 73, 33 | 65, 74, 71 |
| | The library | | 0, 0, 0 of 480 | 59, 99, 81 | 54, 51, 59 |
| | HAProxy | | 0 of 1,284 in an earlier, quieter run. **In the later one the tool's first call timed out** | 109 | 59 |

- Through HAProxy the wait is not in the node. In a further run `Server-Timing` gave under 1 ms for calls that took 0.35 to 2 s, and the node was under 40% busy. HAProxy shared two cores with the flood's tool, and knows no shares.
- The library's 360 were not traced. In that run the flood's tool sent only three quarters of its calls.
- In that quieter run with trails, the p99s were 17, 14 and 11 ms for pools, gRPC and the library, with none lost.

**Beside 24 large calls in flight**: isochrones of an hour, matrices of 300 by 300, and batches of 100 matching calls. No call was lost. The target is a p99 within five times the idle one, plus 20 ms.
The matching calls go by each way in turn. The routes with steps always go by HTTP/1.1.

| Way | Matching p99 alone, ms | Beside them | Steps' p99 alone | Beside them | The same, with one token for both |
|---|---|---|---|---|---|
| HTTP/1.1 | 21 | 16, 20, 16 | 18 | 15, 51, 64 | 314 |
| gRPC | 19 | 21, 37, 18 | 9 | 51, 60, 58 | 303 |
| The library | 42 | 21, 12, 14 | 21 | 58, 55, 49 | |
| HAProxy | 11 | 36, 25, 25 | 8 | 58, **64**, 47 | |

On a quiet machine a route with steps takes 2 to 4 ms, and 50 to 60 ms would then miss the target. It probably waits for one of the flood's calls on its own thread, as a large call is not interrupted.

`bench/counts` gives 0.4% more instructions for a matching call than its budget, as it did before. It counts neither the network nor admission, so it does not see what was added there:
two look-ups of the token, three tests for absent headers, one reading of the clock for a refusal, and one atomic sum. That cost was not measured.

## Through HAProxy

A later look, at 2 M segments, confirmed that HAProxy itself is full. It had three crowded cores, which it shared with the flood's tool, and carried 6,000 to 7,600 matching calls a second.
A sixth of its time went on copying buffers, and two fifths on the kernel. We tried to send the calls of any token with over 100 in flight past the short tries. Each row has two runs of 3 s at twice that capacity.

| Those calls | The modest caller lost, of about 5,350 | The flood got, % of the capacity |
|---|---|---|
| As shipped | 5,327, 5,414 | 12, 19 |
| Go straight to the node | 5,134, 4,460 | 40, 22 |
| [Wait in HAProxy's queue](../experiments/haproxy_queue_by_token.patch), behind 64 for each node | 1,347, 0 | 11, 17 |
| Likewise, and the second pass shares its connections | 442, 2,811 | 18, 21 |

A queue helps, but meets neither target, and **is not shipped.** A busy caller that is within its share has over 100 in flight too while a node is frozen, and would lose its short tries just then.
So shares and overload hold through HAProxy only while it has cores to spare.

## What went wrong

- The simulation has no cost for a new connection, so it missed this. A flood from pools with no bound times out and connects again, and new connections with matching calls were let in ahead of the
  loops' room. The node then spent its time on connections, and the modest caller lost 8% of its calls in one run, and over 90% in three runs at a higher rate, in which it lost 2% even alone. Now the new connections
  of a caller that overloads a loop beside a modest one wait for room, and its connections are read last. None was lost in the six runs since. The higher rate was not reached again, so it is untested.

## Not done

- Pushes are not shared out. The pieces that other nodes work on [have been since](ranks-across-nodes.md).
- The budgets for large requests and unread answers are still common. A named caller has only a reserve of 16 MiB for whole requests.
- A call that is passed on reports the other node's queue as work.
