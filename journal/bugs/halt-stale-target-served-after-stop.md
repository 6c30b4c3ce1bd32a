# A snapshot that was chosen just before a stop is served after it

Status: fixed. Found by a model, with real processes.

**Seen.** Two ingest nodes confirmed an override that no snapshot had yet. One was paused or removed, the query nodes died, and the other returned on an old volume. The store made snapshots without the override. When query nodes started, one of those became the target just before the store stopped. Once the override's holder was back, that target came into service, and answers lacked the override for 3 to 5 s.

It showed in 7 runs of 7 where a new query node was heard first, and in 2 of 18 where all had their own folders. It did not where the holder simply restarted as a member (11 runs). 0.9.0 was not run.

**Causes.** These are by reading.

1. Nothing voids a target when the store stops. `Switcher::begin_if_enough_answer` asks whether the store is whole, and not whether the target has the order. A holder that wakes probably begins the switch before it hears of the stop, so a fix must reach it in the notes.
2. A query node sends its first notes before `Witness` has given it the order from its folder.

**Tried.** Passing the order to `LeaseHolder`'s constructor would close the second gap, and leave the first. It was left out, as no test showed that it helps: in the simulation, a witness that ran for 240 ms stopped the store without it.

**Test.** There is none. A first simulation of the whole scene did not give the expected failure.

**Since 0.11.0.** Fixed by [a least target](../anchor-and-eras.md#targets-from-before-a-stop). Test: `StaleTarget.*`.
