# One fault harness

## The problem

Three harnesses, written one after another by testers (models), each recorded clients under faults and checked the record:
`tests/faults`, `tests/audit` and `tests/promises`, 9,900 lines in all. A new call or promise had to be taught to each.
The worst faults of 0.8.0 passed all three. None thinned a feed or made it late, and the one that judged closures
allowed a shut-in driver out. In CI, `tests/promises` made a miss of the two minutes a note.

## Options

| Base | For | Against |
|---|---|---|
| `tests/faults` | No privileges, and planted bugs | Its recorder linked the product, and used the product's own Dijkstra. TCP proxies hold bytes, and drop no packets |
| `tests/audit` | Independent oracles, and any cluster on any map | No faults of its own. Jams among simulated cars need votes over 20 sites |
| `tests/promises` (chosen) | A network for each node, a list of promises, and streets that only the recorder drives | It needs maps of its own |

It took the audit's oracles and the other's planted bugs and disk faults, and the stricter form of each rule. With the new rules it has about
5,500 lines. User namespaces keep it open to those who are not root. What was lost: a cluster on other machines must now run on the
harness's generated maps, with a fixed set of nodes. Answers through the C++ library are recomputed by `kestrel verify`, and not by the oracle.

## Rules that became weaker

- A marked jam had to take 5.5 times free flow. It must now gain 60 s, as the promise is half of the delay or 60 s.
- Calls with no floor are owed for 55 s after the ingest majority is lost, and no longer for ever, as seats expire.
- The audit held every receipt against all earlier answers. With packets really dropped, an ingest node in a minority named a snapshot two behind.
  That is harmless as a floor, so the rule now holds only in calm.

## Feeds

A run degrades answers after 40 s, which cannot scale the product's own five and ten minutes: 0.8.0 adopted a thin feed only after 324 s.
Freezing most of the simulator would have made those minutes useless for other faults. So seven towns 30 km apart have
feeds of their own, which fail at one moment and stay so while the node faults go on. CI's short runs see the first minute of that. Only a long run sees ten.

## What it finds in 0.8.0

| Scene | Promise | Found |
|---|---|---|
| 95% of a feed lost, twelve minutes late or repeated; parked phones | A8, A9 | 1,333 unmarked answers on traffic over ten minutes old |
| A closed bridge | O10, O11 | Every driver behind it kept a time, and routes entered closed roads |
| A restored volume | O1, O4, B16 | Confirmed overrides, a closure and jams that had shown were lost |
| All query nodes replaced | L15 | No fresh snapshot in 180 s |

Since a store that has lost data stops, a restored volume costs no override, and its batches show once their other holder is back. Their receipts went on
saying `data_loss`, which broke S6, until they were made to [follow the batches](lost-data.md#receipts).

## Wrong guesses

Both new node faults passed 0.8.0 at first, so a new fault must be shown to catch a build that has its bug.

- `cp` replaces a file that has a second link. The restored volume so had new inodes, and the node rightly distrusted it.
- A new query node in the old one's network namespace listened at the same address, which proved that the old one had ended. It served in 4 to 9 s. It now gets
  new namespaces, and the old ones are held so that their numbers are not used again.

Sampling near closed roads also showed two gaps in the audit's rule for placing: the way out of a private road, which no car can enter, and a driver at the kerb
who turns round.

## CI

`--timing loose` keeps what `tests/faults` demanded of CI: with 5 s for a call, none fails in calm, and no matching call with one query node lost. That needs a machine
that is not starved, so the short runs come after the other tests, side by side. The sanitizers' builds take the cores that they leave idle.

Each short run keeps the load that went with its demands. Loose timing at the full load of 1,700 calls a second, ten times that of `tests/faults`, failed on four
shared cores: nodes refused about 900 calls in seconds when no core was idle. So the run at full load judges no time limit but the two minutes, and the other three have a fifth of it.

| Under sanitizers | CPU minutes to build | Kept |
|---|---|---|
| TSan: the program, and the tests of `base`, `net`, `client`, `store` and `query` | 61 | All but `query`, where three searches took over 100 s each |
| ASan and UBSan: the simulation | 32 | Three seeds of each run with random faults. A seed takes up to 20 s, and some other cases minutes |
| A fault run under TSan | | No. On five shared cores it took four minutes to start and had not ended after ten, with no report. `main_job_test.py` takes two |

## Expected failures

Seven expectations passed whether or not their bug showed. Five showed it in 4 of 4 runs and one in 2 of 4, so those now provoke it up to 20 times, and fail if it
never shows. The seventh, for [a restart behind nginx](balancers.md#nginx-near-full-load), showed it in 2 of 12, and was removed.
