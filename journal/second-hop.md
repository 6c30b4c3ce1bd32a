# The second hop

A stock client calls any node, and one that lacks the region passes the call on. It decoded and encoded request and reply again, and sent each call
alone. It also did so at once, so in an overload passed trips went ahead of matching calls and were never refused.

| Option | Verdict |
|---|---|
| Passed calls take their turn in the call queue | **Chosen** |
| Trips and routes go as the library's do: those of one turn in a `Batch`, held back from overloaded nodes | **Chosen** |
| Matching calls in batches too | No. A batch leaves after the turn's slice of trips, which they would wait for |
| Protobuf bodies pass both ways as they are | **Chosen** |
| Finding the region without decoding | Not built. Decoding is about 3% of the node's time, and the first node would no longer refuse a bad call itself |
| Letting a loop nap although its peers' calls come often | Not built. A passed matching call could wait for three naps |

`bench/second_hop` sends 5,800 calls a second of the mission's mix from 110 gRPC clients to two nodes, on 2 M segments. Holding half
each, they pass 45% on. Old and new ran in turn, on four cores that builds were also using.

| µs a call, three runs | Each holds all | Each holds half | Ratio |
|---|---|---|---|
| Before | 93, 118, 82 | 162, 162, 155 | 1.76, 1.37, 1.89 |
| After | 135, 117, 100 | 128, 113, 133 | 0.95, 0.96, 1.32 |

The right column of costs fell by 22%. The left one should not have changed, yet it spans 82 to 135, so these runs do not establish the target of 1.15.
Against the mean of all six, the ratio went from 1.49 to 1.16. The two programs also differ in other changes, and the three choices were not timed apart.
With larger teams more calls are passed on, and fewer share a batch.
