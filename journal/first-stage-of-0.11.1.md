# The first stage of 0.11.1

This stage took the calls that kill nodes, lost data, and the wrong answers of plain use. The [changelog](../CHANGELOG.md) lists the fixes, and the [known issues](../docs/known-issues.md) what is left. Each bug has its file in [bugs](bugs).

## What testers found

All testers were models, and showed each bug on real processes.

| What they tested | New bugs | Caused by a fix of this stage, or left by one |
|---|---|---|
| 0.11.0: clients, limits, and a record under faults | 16 | |
| The fixes to trips | 6 | 6 |
| The fixes to feeds and clocks | 5 | 4 |
| The fixes to the store | 7 | 5 |
| The fixes to calls, files and memory | 6 | 6 |
| The fixes to late feeds, and a second fix to clocks | 5 | 5 |

So the first version of nearly every large fix broke something. The fixes of those faults, and the fixes to jams, have had no tester of their own. They should be tested first.

## What is worse than in 0.11.0

- Overrides lose the time by which [most boot clocks leap alike](bugs/leapt-clocks-still-end-closures.md).
- A late feed that [joins a prompt one, or grows at once from very few](bugs/ramping-late-feed-passes-as-fresh.md), is marked only from its tenth minute.
- A real standstill in a tunnel is missed if its phones repeat their place with no speed, or have an `accuracy` of over 150 m. One of 207 s was answered as 4 s. Those rules [ended false jams](bugs/t-record-phones-without-gps-jam-free-tunnel.md).
- Stamps that are ahead [can jam a free road in a late feed](bugs/early-stamps-jam-free-road-in-late-feed.md).
- A driver who is just past a stop [can get a slower trip](bugs/allowance-past-stop-adds-way-from-stop.md).
- On nodes of the advised size, 59% of matching calls with departures [failed at a slot's end](charged-before-taken.md#a-first-version-that-was-too-careful), where 34% did.
- A restart needs more witnesses, and `init` refuses ext4 with no journal. That is [the price of a safe default](safe-default.md).
- A probe's budgets rose by 5.8% in instructions and 17% in cache misses, and later fixes took about 3% more. Calls take up to 3% more instructions. The budget of a platform's call for cache misses was raised by the 5.2% that it had grown, which is not traced to one fix. A tour of 21 points takes 1.2 ms for 0.95, or twice as long as before with `continueStraight`.
- With no week, the median error on two days of cabs went from 14.4% to 14.8%. `Navigate`'s wrong answers to clean lone fixes went from 1,140 to 1,185, and Malta's early stops with a token from 18 to 83. Neither was traced, and the manual's figures were not measured again.
- [Some tests are weaker](changed-tests-of-0.11.1.md). The fixes to feeds added more rules than they deleted.

## What was not done

- The keys, positions on disk and tokens in clear, and an HAProxy that is out of CPU.
- Ten minutes of fuzzing the door, a thousand seeds of the ledgers, and the store's planted bugs.
- Cut or joined speed files, shut gates, changes of members, takeovers from a summary, late jams, and lying phones. [The sums](jam-sums.md) have only a baseline.
- The limits of load and size, and the live map. Nothing ran on more than one machine, and no time was measured on a quiet one.

## Leads that are not traced

- Seeds 81 and 553 of `WideLedger` gave one id to two snapshots, with no anchors, a fork and clocks that stepped back.
- `OneTimeInAnUpgrade.NoAgeIsTooLowBeforeOrAfterItEnds/3` failed on one commit between two rebases: ages were 4 s too low after a map switch, and the level never rose. Its seed 14 may hang.
- With every route's stop within 15 m of its driver, the check of the promises broke E6 six times, some of them with `curb`. Its oracle does not judge a start at such a stop.
- After the last fix to the memory budget, 3% to 9% of the matching calls failed in the last 15 s of `surge-node-of-advised-size-is-killed`, on a busy machine.
- Each seen once: an upload that had been left out counted again six minutes after its feed fell to a healthy size. A lone ingest node that was paused while its calendar stepped back lost its quiet places' ages. Phones with fast clocks that report every 15 to 20 s showed little of a jam, as in 0.11.0.
- An old node's leapt clock once ended a closure in an upgrade.

## The runs of all checks

The first ran on a busy machine, and four checks failed. The counts of instructions took in the thread that checks a map's pages again. Two tests expected an old message and an old listing. The oracle of E6 did not know that a route starts at a stop just behind its driver, which is inferred, as the record lacked the request.

The second passed every test and fault run, and failed on two lines that were too long. Each case of a fixed bug was seen to pass with its fix, but the cases were not all run again together at the end.

The third failed only in the live map's test, which had passed twice. It read the page's address while that still named the view before the last move, as MapLibre writes it late, and the link rightly gave the new view. The test now waits until the address names the view. No second reader has seen that change.
