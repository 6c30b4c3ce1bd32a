# The promises of 0.11.0, and their first check

A tester (a model) who wrote none of the product compared the manual with [the list of promises](../tests/promises/promises.md), gave the new features rules, and recorded clients under faults.
The machine was crowded, with a load of 50 to 240 on 32 cores. So these runs judge safety, and a missed time is only a lead. The strict runs on idle cores are a separate step.

## What is new

| Promise | Id | Judged by |
|---|---|---|
| A restored volume does not vote, even if no query node saw what it lacks | S18 | The faults `restored_unseen` and `restored_volume` |
| Eras, and two stores from two salvages | S19 | Only the store's own tests, as no run salvages |
| One time: a wrong minority of clocks costs nothing, and a step makes no age too low | A7, and every rule on ages | `step_minority`, `step_back`, `step_forward` and `clocks_apart` |
| The same closures for now, for later and with avoided roads | O14 | `--trips` |
| A closure that is 10 s late marks answers | O15 | Only other tests |
| The floor under jams | B17 | Every run, as before |
| `progress` | G6 | `--trips` |
| The one door: retries and narrow links cost only time | L17, as L5 and L6 | `retry_storm` and `narrow_*` |
| Declared backfills | A12 | `--gateways` |
| `sender` and `sequence` | S17 | `--gateways`. A phone's clock that is put back is not tried |
| Profiles get the cars' jams in the same round or the next | P3 | `--trips --metrics` |
| A vendor's file from an earlier run is of unknown age | H4, as H3 | `--metrics` with a power cut |
| Followers | S20, as B4, B16, B17 and A8 | Any loss of a traffic node. Nothing compares the follower's speeds with the owner's |
| Named callers: shares, classes, and tokens that change | X7 and X8 | `greedy` |

All of these are off by default, so old seeds keep their faults, timing and load. CI has one more run, with the clocks, gateways and trips, in which no time limit counts.

## Does the manual promise less than that of 0.10.0?

Before this check, `docs/promises.md` only promised more: it gained the plain jam, and its assumption on restored volumes became easier to meet. It now also states a limit on *Honest* under slow clocks. That is less on paper, but 0.10.0 has the same limit.

Other pages do promise less:

- Old fixes that are not declared as a backfill can mark a healthy place for up to 65 minutes, where 0.10.0 let some of them pass.
- The loss of a real sender that could have been such a backfill is marked for only an hour.
- After every ingest node has restarted, a vendor dates no place until its next file.
- A rolling upgrade works only from the last release.
- A gathered call that its node cannot answer alone gets `aborted`, and must be sent again.

The plain jam is said to show *always*, but the page that it links to excepts some roads and drivers, and admits a rate of failures where streets lie close together.

## Results

No run lost an acknowledged batch or override, gave an inexact time, or went back to an older snapshot.

| Seed | Commit | Faults and options | Result |
|---|---|---|---|
| 93001 | 13871c8c | Five minutes of its random rounds | No promise broke |
| 7 | 13871c8c | Each kind of step, a switch, `restored_unseen`; gateways | Safety held. Two errors of the new test, below |
| 8 | 13871c8c | Each narrow link, a switch, `retry_storm`; metrics and trips | No promise broke, at loose timing |
| 9 | 13871c8c | Steps with a power cut, a switch and lost owners; gateways and trips | A8 and S17 broke |
| 94002 | 13871c8c | Seven minutes of random rounds, each with a step or a narrow link; gateways and trips | No promise broke |
| 10 | a10576b3 | Traffic nodes killed, frozen and narrowed, with steps, a switch and a power cut; gateways and trips | S17 broke. Many times were missed, while the load tool itself fell a second behind |
| 11 | 82fe0f03 | `greedy` twice | X7 held in 1,161 calls, and X8 in 419. Three calls were refused 20.2 s after a flood, which breaks L5 |
| 7 | a10576b3, 82fe0f03 | CI's new run | No promise broke |

The two wrong answers are that [slow clocks hide a late feed](bugs/promises-slow-clocks-hide-a-late-feed.md), and that [a map switch forgets a frozen sender](bugs/promises-switch-forgets-frozen-sender.md).
The rule for A8 now allows a late feed the bound that the manual states, and only while most clocks are slow. The rule for S17 is unchanged, so a run with `--gateways` and a switch after the freeze can fail it.

These leads are for idle cores: the misses of seeds 10 and 11, and the 40 s for which answers stayed degraded after seed 93001's burst, change of members and switch.

## Do the new rules bite?

Each has a flaw in `checker_test.py`. One run on real processes also left out the anchor, the declarations and `progress`. S18, A12 and S17 broke, as they should.

G6 did not. The client drove along a street and back, on the guess that only `progress` could tell the two passes apart, but the list of stops does that too. Every tenth fix is now a stray, and without `progress` that gives `off_route`.

The first `restored_unseen` ended as soon as its nodes were started, and so seemed to break L5 for 64 s. But it wipes every voting query node, for which the manual allows 90 s. It now ends as `lose_all_query` does, and is held to L15.

## What no run has

The kernel had no `netem` queue, so no link has added delay or random loss. The slow links are those of `narrow_links.py`, which limit what a node receives to 4 Mbit/s.
A step moves only the calendar that a node reads. The senders' clocks stay right, and no clock drifts.
