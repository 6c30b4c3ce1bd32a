# One door for calls

## The problem

Matching calls alone could stop a node for good. With trails at twice its capacity, 0.10.0 answered none in time through any interface, with its core full.
At 70% load, a pause of 1 s with callers that retried twice did the same. The node counted those calls as answered, in under 0.3 s.

| Cause | Why it was so |
|---|---|
| A matching call ran as soon as it was read, and the first 256 of a turn were never refused | [The first design](overload.md) guarded matching calls against trips, and took their cost for 50 µs. With trails it is over 1 ms |
| A deadline began at the read | The queue was in the sockets, where nobody looked |
| Nobody asked whether the caller had gone | Nothing is read from a plain connection while its call is open |
| A call was decoded before it could be refused | Its rank came from the decoded request |
| All large calls shared one line, and each ran to its end | They were classed by shape, so a route with steps waited behind isochrones |

## The invariant

A node's time goes to calls whose answers will still be of use, and it refuses nothing that it could answer in time.
So calls must wait where they can be seen. The thread reads all that has come, ranks each call at a glance, and decodes it only when its turn comes.
`overload_test.cc` checks this on random callers, call costs and loads in simulated time, and judges only by what the callers saw.

## Choices

Only the chosen designs were built. The reasons against the others are arguments, unless a number is given.

| Question | Chosen | Not chosen |
|---|---|---|
| When did a call arrive? | `TCP_INFO`'s time since the last bytes. A busy loop samples it every 4 ms, and asks at every read after a gap or a wait | Receive timestamps are on the calendar clock, and Asio does not read them. Spreading a shared connection's calls over the time since its last read would expire a burst that came after a quiet spell |
| Newest or oldest first? | Oldest, until callers have kept giving up for 50 ms or the line's measured cost exceeds a newcomer's deadline | Always the newest loses about half of the calls of a stall of 250 ms, all of which can be saved |
| When is a matching call refused? | Only from a line that is losing or overloaded | A fixed 220 ms, as for trips, would fail a burst whose callers can wait, and calls after every stall |
| Has a half-closed caller gone? | A small call's has, if others wait. A large call's is sent the first byte of its response, which a closed socket answers with a reset | Always, which fails shell scripts on an idle node. Never, which misses every retry, as each comes on a new connection |
| How are long calls sliced? | Threads for calls of up to 15 ms, up to 150 ms and more, by a cost that is learned for each kind. The kernel slices | Fibers need a search's scratch space for each call and a yield in every job. Lowering a running thread's priority cannot be undone without privileges |
| Where does a refusal's reason go? | In a detail of the error, which already travels through batches, relays and gRPC | A field of `Error` would need its own place in three encodings |
| What shows a starved node? | Its serving threads' wait for a core, when that is over three times what the whole process got | Late naps, since a fair scheduler wakes a napper on time. The wait alone would count a node's own staging |
| HAProxy's retries | A stick table counts tries and calls. Beyond the budget a call gets one long try | HAProxy 2.6 has no budget of its own. A first floor of 200 tries was used up by four trips to a dead node |

The benching of pools and the shutting of channels were kept, and now serve both lines (`call_line.h`).
A single call and a batch share one loop of restarts, and a batch's calls that must wait use the same `Attempt` as single ones.

## Results

By `bench/overload MAP --only-matching KIND --times 2 5 --stall-seconds 1 --retries 2 --seconds 4`, on one core at 1 M segments. The order was new, old, new, so there are two runs
of the new design and one of 0.10.0, not three of each. The second has the limit of 50 ms, and the first does not. The machine's load average was 75 to 145 on 32 cores, and the tool
was late in up to 73% of its windows, so small differences mean nothing. Shares are of each run's own capacity, in per cent. That was 780 to 1,020 calls a second with trails (0.10.0: 870 to 1,020),
and 7,100 to 15,200 without (0.10.0: 11,200 to 15,000). Misses are bold.

| Calls | Callers | Twice: 0.10.0 | Now (target 90) | Five times: 0.10.0 | Now (target 75) | Seconds to be normal after a stall: 0.10.0 | Now (target 2) |
|---|---|---|---|---|---|---|---|
| With trails | Pools with no bound | 0 | 90, 93 | 0 | **69, 69** | 2.2 | 0.3, **5** |
| | 1,000 gRPC channels | 0 | 98, 91 | 0 | 91, 95 | 2.4 | 0.4, **3.3** |
| | HAProxy | 0 | **81, 73** | 0 | **73, 65** | 5 | 0.7, **5** |
| | The library | 0 | 93, 90 | 0 | 83, 90 | 3.5 | 0.4, 0.4 |
| Plain | Pools with no bound | 2 | **71, 80** | 1 | **67, 61** | 0.5 | 0.7, 0.4 |
| | 1,000 gRPC channels | 74 | 97, 90 | 0 | 93, 83 | 1.4 | **4.7**, 0.5 |
| | HAProxy | 0 | **5**, and 120 at only 1.5 times a low capacity | 0 | **0, 0** | 5 | **5**, 1.7 |
| | The library | 88 | **87, 85** | 0 | 82, **66** | 2.5 | 1.7, 1.7 |

- *Normal* means no failure and a p99 under 30 ms in every later 100 ms, and 5 means that the run ended first. In the slow recoveries now, 16 to 27% of the run's calls failed, where the stall itself holds 17%. Through HAProxy 0.10.0 failed 93 to 96%.
- The tool retries only refusals. With callers that retry a time-out twice, the node was back at its full rate in the second after the stall, and 0.10.0 is reported never to recover.
- **Plain calls through HAProxy still collapse.** They were offered at 25,000 a second and more, to one HAProxy that shared four cores with the tool and needs a core for each 9,000.
  A later run showed that HAProxy is the limit. At twice the capacity, with three cores that the tool did not use, it took 2.1 of them, and 7,700 to 10,600 calls a second were served from the third second on, where
  the capacity had measured 6,500. With one core, that core was full, the node's was 45% busy and refused nothing, and the rate fell to 600. HAProxy then made 13,000 connections to its own second pass in 6 s.
- Before the last two changes, 100 pools of 16 connections got 76% and **11%** with plain calls. Ten such pools with trails now get 96% and **74%**.
- Beside eight hour-long isochrones in flight over HTTP/1.1, routes with steps, fares and calls of 101 drivers all succeeded, with a p99 of 6 to 7 ms against 3 to 10 ms alone. That meets the target, in one run. Other interfaces were not timed.
- `bench/counts` gives 0.4% more instructions for a matching call and 0.5% for a trip than their budgets, with other changes of the same day included. It does not count admission.

## What went wrong

- We first let a line of matching calls wait 220 ms for good, to spare callers that keep many in flight. Ten pools of 16 connections with trails then got **nothing** in time at twice
  the capacity: the node saw a steady wait of 160 ms and no caller give up, while the calls grew stale in the pools. The limit is now 50 ms, as for trips. Refusals also leave
  early by the work done and not by the number of answers. Together these gave 96%; they were not measured apart. Pools with under 50 ms of work in flight in all still cannot be told from a batch job:
  two such pools at twice the capacity get nothing in time after the first second.
- We first left trips a sixteenth of the time beside too many matching calls. A test that wants 95% of the capacity for those got 94.9%, so it is 3%.
- Reading everything first made a stall's last trips wait 225 ms, where they used to be read later and so seemed younger. A calm line now keeps them for 240 ms.
- A line that gave way to reading was owed a third of the reading time. In simulation that was nothing, and it never ran again. It now earns a least amount in each turn.
- A call whose connection had been destroyed was not counted at all.
- Every half-closed caller was in doubt, so a burst of scripts was refused by an otherwise idle node: 84 of 100 matching calls with trails, where 0.10.0 answered all. Those that were
  answered after 50 ms counted as abandoned. A script ends its side as it sends, and a caller that gives up has waited first. `TCP_INFO` shows that gap, as the time since the last bytes
  less the time since the last acknowledgement. A limit of 10 ms still refused a third of 400, since after a request of over 64 kB the gap reads 8 to 12 ms, probably as the end is sent again.
  With 20 ms all 400 are answered. Ten pools of 16 connections at twice and five times the capacity got 92% and 95%, against 106% and 92% before, in one run each.
  Under TLS a caller's farewell is bytes too, so there the doubt remains.
- The design was not tried under TLS, where the library's calls with trails still collapsed: at twice the capacity, 0 to 34 a second were in time after the first second. Asio takes 17 kB from a TLS socket
  in a turn, which is about one such call. Each ran at once, so no line formed, and a socket that never falls silent shows no wait. A long read now fills the buffer, as it does without TLS. Twice and three times
  the capacity then got 750 to 970 a second, where the capacity was 830, in one run. Pools of HTTP/1.1 connections under TLS get only 40 to 55% of it, before and after. We did not trace that.

## Not done

- Callers got their names and shares later, in [a design of their own](callers.md).
- A running isochrone or matrix is not broken off when its caller goes. A batch is, between its calls.
- Metrics are not granted to a batch all at once. Its three paces have since become one rule: a lane that finds no room ends, and the last one waits.
- The lobby still tells a matching call from a trip by its size, as the body may not have come. Callers that give up there are not counted.
- Whether a write's outcome is open has since become a detail of the error (`net/mishaps.h`). Its wording still counts too, since nodes of 0.10.0 say it in no other way.
