# Small seals and exact takeovers

## The problem

Each seal was a dump of its region: 155 MB a snapshot at 60 M segments, of which 80% served only a next owner. That part was
still a lossy summary, so [a takeover changed verdicts](bugs/traffic-new-owner-changes-verdicts.md). The aims were a tenth of
the bytes, a new owner with exactly the old one's state, and answers at most 15 s old meanwhile.

**The three cannot all hold for the mission's fleet.** 15 MB a snapshot is 2 bytes for each probe.

| Design | Bytes a snapshot at 6 M drivers | Why not |
|---|---|---|
| Changes of state | Counted: nearly every track changes in every period, and has over 300 bytes | More than the dump |
| The whole state every 30 s, and a replay | Scaled from the run below: about 200 MB | No gain |
| The whole state every 7 minutes | 15 MB | A takeover matches 7 minutes of probes again, which must stay on disk |
| The steady owner cuts itself down to a summary every 30 s | Counted: a hash and a last fix for each driver are 10 MB alone | Every owner would get a new owner's errors twice a minute. Not built |
| **A summary every 30 s, and the whole state too while that is under 128 MiB** | See below | Large fleets still guess |

The guessing code stays in any case, since a map switch and an upgrade can hand on only a summary.

## How it works

A class lists its members once, in `serialize`, and `base/serializer.h` saves, loads or measures them. These bytes mirror the classes, so a
checkpoint names its release, and any other falls back on the summary. Nor would another release repeat the same steps.

The matcher's results depend on where its reads ended, on its clock and on its neighbours' news. So each seal lists those steps
since the checkpoint, and batches are matched in the order of their receipts. What no step records, such as a step of the
calendar, brings the next checkpoint forward. The refresh of small changes now follows from the clock alone.
`Succession.ANewOwnerSealsTheSameBytesAsTheOldOneWouldHave` compares the blobs. Apart from [privacy](#what-a-checkpoint-tells-of-drivers), two things differ: after a restart of all
nodes places are undated, on purpose, and in a large region with overrides a new owner lets all held-back small changes pass at once.

With 20,000 drivers on 2 M segments the whole state was 62 MB, mostly of segments, and 15 MB compressed by columns. Seals were then
3.3 MB a snapshot: 2.6 of state, 0.3 of steps and 0.3 of speeds. **So a small fleet pays for exactness with more bytes than before.**

Speeds are a whole blob and a chain of changes. At 2 M segments, in kB a snapshot:

| Whole | Differences through zstd | **A bit for each segment, and the differences that are not 0** | Their entropy |
|---|---|---|---|
| 1,048 | 179 | 141 | 138 |

Each region had a tree of query nodes with a ranking of its own. All now rank alike, so a node has few parents and asks each once.
With separate rankings two bundles could wait for each other.

## Measured

`bench/freshness` at 2 M segments and 200,000 drivers, which is the mission's density, over 120 s. The three clusters ran once, at
the same time, on four cores that were overloaded by other work. Bytes do not depend on that. **The ages are only good for
comparing these columns, and the aims of 9 and 15 s are untested.**

| | 0.8.0 | Now | With a warm second owner |
|---|---|---|---|
| Seals, MB a snapshot | 6.73 | 0.93 | 3.35 |
| A query node's input, MB/s | 0.243 | 0.020 | 0.086 |
| A query node, cores | 0.038 | 0.039 | 0.041 |
| Traffic nodes, cores | 0.23 | 0.20 | 0.40 |
| Oldest answer, s | 10.6 | 10.9 | 20.6 |
| While one of two traffic nodes is lost; returns | 19.6; 17.0 | 21.5; 17.2 | 13.5; 15.8 |

Few whole speeds fell into that window. At 20 M segments and 2 M drivers seals were 7.7 MB, which makes 23 MB at 60 M, and a query
node took 0.82 MB/s and 0.16 cores. That window of 90 s had more than its share of whole speeds. The changes alone were 1.8 MB a snapshot.

- **Seals are a seventh, not a tenth.** Of those 7.7 MB, drivers are 1.8, held-up cars 1.6 and the segments' evidence 1.1. Checkpoints
  every 60 s would about reach the aim, but double the replay and keep positions for over a minute.
- **A query node's CPU has not fallen.** Nearly all of it is customizing. Each seal refreshed 21% of the runs of 1,450 segments, and urgent
  changes touched 12% more, over half of them in one segment. Only holding changes back for longer would halve that, at a cost in accuracy.
- **A takeover is no faster.** It now matches up to 30 s of probes again, after laying out the overlay.
  [A second owner that is always at work](../experiments/warm_owner.patch) took 8 s off a loss, for twice the CPU. The aim is a third of
  the CPU, so it lost. Its bytes are high because an owner sends whole speeds after a seal of the other's.
- **A new query node is unchanged.** At 20 M it took 14 s of CPU until it was ready.

## What the tests found

- Padding made one seed give two runs, and would have put stray memory on disk. It is saved as zeros.
- After a fork of the store, an owner named a checkpoint whose speeds only the absent node had, and commits timed out. An owner
  now goes on with a checkpoint only if it holds each such blob or the last seal names it.
- Keeping probes longer exposed a lost closure. A node that returned from a fork took an order for present because its own log had
  it, though no snapshot came to. It now checks again after the next snapshot.

## What a checkpoint tells of drivers

The limit is a driver's last fix, and no earlier one, for ten minutes. We took tracks to be all that broke it. But each road and gate
also had 16 bits of its last two drivers' hashes, until others came, so **a small fleet's routes could be read from one checkpoint**.
Each square had its last fix with the whole hash, and last places did not age while the feed was down.

`tests/traffic/privacy_test.cc` swaps two drivers' streets and compares the saved bytes. That found the squares' fixes, which reading had missed.

| Option | Result |
|---|---|
| Only summaries | Small fleets would get the changed verdicts back |
| The steady owner forgets too | Exact, but a car that circles would count as a new driver every 30 s. Not built |
| Save a silent track with only its fix | Three of 90 random streets, all with tunnels, differed after a takeover, one by 21 s |
| **Keep its time and distance on that fix's segment too** | All 90 are within 2 s and 2% |

`traffic/privacy.h` has the times. Summaries now leave passers nameless too. A new owner is no longer exact to the bit: a driver who
comes back to a road counts there once more, and a gap of 8 to 10 minutes has no start. Two things stay that are no fixes, but do tell of
earlier places. One is the last car that got past a held one, which would otherwise count twice. The other is the census's sample
for each square of 3 km, without which ages would depend on who owns a region.

## Takeovers at the mission's density

`bench/freshness --drivers 2000000 --lead 45 --steady 15 --fault 23` at 20 M segments. Each cluster and its simulator had 8 cores of
an idle AMD EPYC with 32, and four ran at once. **This is one run each.** Two more rounds were void for all versions: the traffic nodes did
a third of the work, and new owners stored no seals. The first round had been cut off as it cleaned up, and had probably left the disk full.

| Seconds | Aim | 0.8.0 | Checkpoints | No replay from before a checkpoint | That, one seal only when caught up, and the overlay beside the replay |
|---|---|---|---|---|---|
| Oldest answer | 9 | 8.3 | 7.7 | 7.7 | 7.7 |
| While a traffic node is lost | 15 | 15.4 | 14.6 | 14.9 | 16.9 |
| While it returns | 15 | 10.4 | 13.3 | 13.3 | 13.2 |
| A new query node | 10 at 60 M | 8.9 | 9.9 | 10.0 | 9.5 |

**The last column lost the largest region, and the two before it did not, so the worst case is about 17 s and the aim is missed.** For
0.8.0 that was not noted. That region has 4.9 M segments, and its checkpoint was 31 s old:

| Step | Seconds |
|---|---|
| The period, and finding the owner dead | 6.5 |
| Building the matcher's graph and the corridors | 2.5 |
| Restoring the summary | 1.0 |
| Matching 4.5 M fixes again | 3.5 |
| Sealing | 0.7 |
| Staging and switching | 2.9 |

- **The overlay is not on the way.** It was laid out and customized 1.7 s before the matcher was ready. None of [the three changes](../experiments/quicker_takeover.patch) showed a gain, so none was kept as it was.
  A replay from before a checkpoint is now left out only once the checkpoint is 20 s old, as the store then no longer has all of it.
- The first and last steps leave 5.6 s for the rest, which take 7.7. A checkpoint every 10 s in the busiest regions would save about 2 s, for three times
  their summaries' bytes. Building the graph and the corridors on all threads would cost nothing, and is the thing to try next.
- **A return is 3 s slower than in 0.8.0,** though the former owner goes on sealing. The cause was not found. Here the replays share their cores with staging, which yields to them.
- A new query node takes 13 s of CPU at 20 M, already on all threads. A quarter is `LeafForks`, a sixth `TreeBuilder` and a tenth fresh pages. Nothing was tried.
- On four crowded cores, a closure in a region that had never had a probe showed after 9.4 to 10.2 s, in one run.
