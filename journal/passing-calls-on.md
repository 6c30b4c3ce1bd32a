# Passing calls on

## The problem

[At full size](where-the-time-goes.md#the-second-run), half of the calls from stock clients took a hop, and an overload fed itself: more load got fewer answers. Serving threads also took far more than their searches need,
and HTTP/1.1 callers cost [7% more](third-stage.md#the-mission-load-on-one-machine) than in 0.10.0.

All figures are from four cores of a shared Xeon VM at load averages of 55 to 230, with 2 M segments. *Before* is a4623a82. Programs that are compared for their CPU ran together on the same cores, and each list has all windows of a comparison.

## The overload

Three query nodes of one thread share one core, and each holds half of the map (`bench/overload --split`). They get 6,000 matching calls a second with distances, about twice their capacity.
*Balanced* callers give a try 80 ms, and try three times. These are the calls answered in time for each second of the nodes' CPU, in turn. The later program has other changes of the same day too, which raised its capacity.

| | Before | Now |
|---|---|---|
| The capacity, in a closed loop | 2,937, 2,531, 2,698 | 3,262, 3,245, 3,631 |
| Balanced HTTP/1.1 pools | 398, 559, 288 | 2,793, 2,423, 2,113 |
| HAProxy | 2,677, 2,351, 2,235 | 3,160, 3,439, 3,435 |

Balanced gRPC never collapsed: 1,941 of 2,402 before, and 2,063 of 2,549 with a draft, in one run. On a busier machine the pools got only 670 to 1,870 with drafts of this design, against 143 and 444 before.

| Cause | Remedy |
|---|---|
| **1.** A pool names no deadline, and gives a try up by closing its connection. Benched calls were held for 220 ms, so each try of 80 ms ended in a new connection. One node alone did that 12,000 times a second, and answered almost nothing | A line learns its plain callers' patience from those that it finds gone, and refuses before that. The lobby closes at the same rate of refusals as before |
| **2.** A call that had been read, decoded and passed on was refused like a fresh one, and its refusal held no caller back | Such calls have their own room, and go first three times in four. So the excess is shed where it comes in, before it is decoded |
| **3.** The second node could not see the caller go, and the first went on trying for 3 s | The first looks every 10 ms from the 20th on, ends its tries, and withdraws the call (`client/withdrawals.h`). The shares of a batch are withdrawn too |
| **4.** A node's gates for trips were common to all callers, so one's refusals held another's trips back | Each named caller has its own |
| **5.** A batch that was only to be passed on first waited in the line of batches | It goes by the short lane, and as the bytes that came |
| **6.** A round's body is decoded in the lane of long `Place` calls. Once those kept running out of time, the newest went first, and the round never did | It gives way to none there |

With 3, 5 and 6 alone the pools still got 444, and with 1 and 2 as well 1,865, in one run each. So **the collapse was 1, and not the hop.** We did not time 1 and 2 apart. Causes 4 to 6 were found by reading. Tests show 4 and 6, and no run has timed them or 5.

| How a call is withdrawn | Verdict |
|---|---|
| A tag on the call, and a method that stores tags in a table for all threads | Chosen. It needs no change to the transport, works in the simulation, and a lost message costs only work |
| A frame on the call's own connection | Not built. Every loop would have to give out handles for its calls |
| Withdrawing the loser of a hedge too | Not built. The other node would take it for a caller that gave up, and serve the newest first after a stall |
| A window or a share of calls to admit, at the first node | Not built. At full size a thread sends about 30 calls a second to one set of replicas, which is too few to steer by |

Trips are not withdrawn. Their gates hold them back, and their line keeps none for over 240 ms.

### What went wrong

- Refusing sooner first made one node *worse*, 1,830 against 4,826. The line never had 1,024 plain calls, so the lobby never closed. With that number scaled by the patience it got 5,700 and 10,100, as the machine's speed drifted.
- Slices of 15 ms made half of the refusals late. Slices of 3 ms mended that, but pools with no bound at five times the capacity then got 28%, 51% and 10% of it, against 81% and 57% before. A slice is now at least as long as the reading before it, and they get 95% and 70%.
- What remains is the price of a try. A refused one takes about 35 µs on these crowded cores, half of it in the kernel. Callers that repeat every refusal twice at once can so take 60% of the core. The shipped settings of HAProxy and gRPC do not.

## The CPU

Under `kestrel load --platform --via mixed --balanced` on three nodes with parts of the map, the serving threads spent 40% in searching and placing, 15% in the kernel, 5.5% in allocation and 6% in decoding. Passing calls on and handing their answers back took under 3% outside the kernel.
No function outside the search had over 3%. A trip is 28,000 instructions and took 60 µs, so most of the time goes to fetching code and data that other work has pushed out.

| Serving threads, ms a second | Without | With |
|---|---|---|
| The code in huge pages, under the platform's load | 262, 254, 279, 265, 258 | 270, 240, 244, 235, 232 |
| Four libraries linked in, in the same run | Likewise | 251, 256, 259, 253, 238 |
| The quick parsers for `Place`, `via` and JSON's integers, and batches passed as they came, in JSON | 295, 291, 295 | 282, 283, 289 |

| All of it | 0.10.0 | Before | Now |
|---|---|---|---|
| The mission's mix over HTTP/1.1, 4,350 calls a second on two threads | 285, 279, 296, 276, 271 | 296, 292, 309, 288, 290 | 275, 271, 285, 265, 261 |
| The same, with a copy of the program that missed its huge pages | 235, 249, 272, 252 | 248, 274, 272, 264 | 258, 271, 271, 259 |
| The platform's load, with that copy | | 305, 295, 262, 344 | 285, 276, 245, 323 |

So an HTTP/1.1 call takes 0.92 of what it did, and 0.965 of 0.10.0's. **That is far from 10 cores for 16,** and the whole mission load was not run again. Of the libraries only protobuf is linked in.
Aligning the code was not enough: a file that `cp` has written lies in small pages, so the program asks the kernel to gather them. A kernel that cannot do that for files gives no gain.

The 7% has no one cause in the profile. One part is the naps, which were halved for threads that are no longer shared, and now begin only at 8,000 calls a second. At 7,500 on one thread, 0.10.0 woke a quarter less often and took 1% to 5% less.
They stay at 250 µs, since a call that is passed on can wait out three.

Not built: passing a call on before it is decoded, which the profile puts at 1% to 2%. Compiling with a profile is still [the largest gain that is left](busy-threads.md#a-flat-profile).

## The door's targets, again

By `bench/overload --times 2 5 --stall-seconds 1 --retries 2 --seconds 4`, one run each, before the slices were mended. The tool was late in up to 70% of its windows. Misses are bold.

| Calls | Callers | Twice (90%) | Five times (75%) | Seconds to be normal after a stall (2) |
|---|---|---|---|---|
| With trails | Pools with no bound | 94 | 105 | **5** |
| | gRPC | 98 | 90 | 1.8 |
| | HAProxy | **45** | **63** | **4.3** |
| | The library | 93 | **60** | 0.5 |
| Plain | Pools with no bound | **56**; mended, **59** | **28**; mended, 95 and **70** | **5**, 0.4, 0.4 |
| | gRPC | 93 | 108 | 0.3 |
| | HAProxy | **2** | **5** | **5** |
| | The library | 94 | 98 | **2.9** |

A window with a p99 over 30 ms is not normal, and this machine makes such windows by itself. In the runs with trails 17% failed, which is what the stall holds, but 25% through HAProxy.
The four known cases of this kind pass: matching calls at twice the capacity, a stall with retries, isochrones beside steps, and a starved node.

### Through HAProxy

HAProxy shared two cores with the flood's tool, and was the limit: the node was a third busy. Each row has two runs, in which a modest caller sent about 6,400 plain calls beside a flood of twice the capacity.

| A token with over 100 calls in flight | The modest caller lost | The flood got, % of the capacity |
|---|---|---|
| As shipped | 5,798, 1,093 | 9, 3 |
| Has a lower priority in HAProxy | 3,964, 6,418 | 1, 1 |
| Goes straight to the node | 6,233, 6,517 | 5, 12 |
| [Both](../experiments/haproxy_nice_by_token.patch) | 1,322, 1,108 | 7, 4 |
| Goes straight there, and is refused beyond 300 | 582, 6,245 | 68, 79 |

None meets the target, and a fixed limit would refuse a large caller while a node is frozen, so **none is shipped.** Earlier runs gave the modest caller only 64 connections, which lose nearly all at a latency of 15 ms. It now has as many as it needs.

## Shares, again

By `bench/shares --seconds 3`. The modest caller should lose no call beside a flood of twice the capacity. Runs after a semicolon were at a load average under 80 and of the final program.

| Calls it lost | Now | Before, just ahead of those |
|---|---|---|
| HTTP/1.1 pools | 2,113 and 0 of 6,650; 0, 0, 0 of 11,900 | 0, 0, 0 of 11,400 |
| The library | 1,332 and 2,048 of 7,500; 0, 0, 0 of 14,000 | 2,129, 932, 0 of 8,000 |
| gRPC | 703 and 0 of 7,250; with trails 0, 0, 0 of 1,850 | |
| HAProxy | **1,970 and 1,707** of 4,900 | |
| HAProxy, with trails | **120, 278, 497** of 1,250; **456, 279, 352** of 1,420 | Its first call timed out, in a run just after |

The direct losses came while the capacity measured about 8,000 calls a second, and not at 13,000 or more. We think that other programs had the cores then, but did not trace them.
Beside 24 large calls, no direct matching call was lost, and their p99 was 9 to 13 ms against 4 to 7 alone. Routes with steps had 21 to 35 ms against 4 to 8, which meets the target.
Through HAProxy they had 51 and 45 ms, for a target of 44, and 709 matching calls were lost in one of two runs.
