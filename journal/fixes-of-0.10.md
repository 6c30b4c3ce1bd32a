# The fixes of 0.10.0

0.9.0 passed all of its 2,700 tests, yet testers (models) found 156 failing cases in an hour. Each bug has a file in [bugs](bugs), and the
[README](../README.md#known-issues) lists those that are open.

## What the fixes broke

Further testers took the core, the clients and the operator's tools, and others read each batch of fixes and tried to break it. Their cases begin with
`conn-`, `admin-`, `check-`, `refix-`, `core2-`, `calls-`, `again-`, `week-` and `last-`. They reported 77 bugs, of which about five were repeats.
Every batch had new ones, often of these kinds:

| Kind | Example | What to check next time |
|---|---|---|
| A rule that was mended in one of its places | Hours were rescaled for a new map, but [not for a loan](bugs/core2-lent-week-is-skewed.md) | Taxis and motorbikes borrow speeds, ages and weeks by paths of their own |
| A fix for refusals that let answers go back, or the reverse | A stopped store's grants took [three](bugs/core-stopped-store-refuses-calls.md) [more](bugs/refix-stopped-store-turns-answers-back.md) [tries](bugs/core2-store-stopped-while-staging-refuses-calls.md) | Rerun the cases of both promises |
| A new rule for weights that old nodes lack | [A lent week was read in two ways](bugs/admin-upgrade-lent-week-is-read-two-ways.md) | Anything that changes a metric waits for the feature level |
| A bound on one holder of memory | Waiting matrices were counted, but [not waiting batches](bugs/calls-waiting-batches-fill-memory.md) | Whatever a call keeps while it waits |

## Tests that depended on luck

A simulation's seed is no guard against a change of four bytes in a message, and a sample of a real map none against six more junctions.
[Replaced tests](replaced-tests.md) has each one. Try a new simulation on 40 seeds, though CI runs four.

## Runs

| Code | Run | Result |
|---|---|---|
| Before the last fixes to weeks, feeds and relays | 151 cases of 0.9.0, without the six at the real size | 147 passed. Three have passed since. The other tests the old promise for batches, and [was replaced](bugs/call-silent-region-fails-whole-batch.md) |
| The same | `.ci/run`, on crowded cores | One test failed, as its guard for sanitizers knew only GCC's |
| f10f3ef4, 2b9da0c2 | `.ci/run`, on crowded cores | Both passed, in 15 minutes with a warm compiler cache |

## Not yet done

- Testers for the last fixes: young and late feeds, damaged weeks, weeks in a new time zone, relayed pieces, and a vendor's change in a jam.
- Ten runs of the end-to-end tests and the fault runs, and `check-all` with strict timing.
- A promise check in CI that follows weeks and closures through switches for over 45 s. A tester's own did, over 39 rounds of faults and 28 switches, with matrices alone.
- Any run at the real size with default settings, and the sizes of seals and checkpoints there.
- Encrypting drivers' fixes.
- Expected failures for the open bugs that need load or a large map.

## Leads

These were seen once, or only read.

- [The healthy cabs' false marks](like-with-like.md#measurements) rose fourfold with the fixes for young and late feeds, and are near their limit.
- Seed 9 of the seeded test of ages failed on a draft of those fixes, and was not traced.
- `Navigate` said `off_route` 34 to 40 m past a stop in 3 of 3,835 random drives in Porto. The next stop may have been on the same segment.
- Plain calls got a burst of 503 as a stopped store went on.
- Some replies of 33 MB were cut short in an overload.
- On saturated cores a promise check broke B14, L5, L6, O2 to O4, H1, H2, M3 and E6. It was not repeated on idle ones. Its rule for D2 may reject right answers.
