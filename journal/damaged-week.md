# A damaged week

Since 0.11.0 the week is [a table of plain sums](week-table.md), and a loss touches only its own table. What follows is the rule of 0.10.0.

## The rule that went

A week that had lost a blob took its files again, and each filled only the lost parts. But the remains were already a scaled mix of all files, sides and loans.
Three rounds of testers (models) each found stories in which the result was wrong and unmarked, or stayed marked. See `bugs/mend-*.md` and `bugs/*index*.md`.

## The rule now

No gap is filled from a file. The first import after a loss drops the remains, and keeps only the list of their files. From there on, the code is that of a new cluster.
The mark ends when the list is empty. A hash in the seal stands in for a list that was lost with the index.

| Case | What happens | Why |
|---|---|---|
| A side's blob is lost | The whole is marked | The next mix, loan or time zone reads that side |
| A second loss, or a switch | The next import begins anew again | An heir may know a file from one region that another's roads still lack |
| A roll-back, after a week began anew | It is marked | What comes back is no longer the former week plus what was learned |
| An offer from before a loss or a reset | It is passed over | It left out what the week knew then, and it is repeated for 45 s |
| Two different hashes meet | No files match | Their sets may overlap |
| The remains list a day of the live feed | Only `history reset-damaged` drops them | A nightly import must not destroy what cannot be imported |

Lost live probes cannot come back. A week that has only those is unmarked after another day, as a new one is, and so differs from one that lost nothing. So does one that was reset.
A source is known by four hashes of its half hour's rows, so a file that lacks only other rows passes for the whole.

Rejected: learning a second week beside the remains, which stores up to six; and a hash with no list, which any new file would spoil.

## The model test

`LostWeek` gives two clusters the same random imports, switches, roll-backs and time zones, while one loses blobs and restarts. Every unmarked pace must be within 2% of the other's,
and a reset with all files must end every mark. It drives the owners' code, with a stand-in for the command, and has no live feed.
With whole files as offers, the old code gave a wrong, unmarked week on 9 of 40 seeds. The test also found a crash in the first form of the new code.

Its first maps had a border within one flow, and showed differences of up to 51%. Roads that are learned on either side of such a border do not share a rhythm, while roads that
were carried there do. So files that come again after such a switch give a new cluster's week, which is not the lost one. The test's border now lies between flows.

## Cost

- While files come again, departures rest on those that have come so far. They are marked.
- A day of live probes no longer stands in for lost files, nor files for a few live half hours. A week of both usually needs a reset, and then loses what it had heard live.
- A reset takes [the loan](bugs/anew-reset-drops-motorbikes-sound-week.md) from taxis and motorbikes that borrowed the damage.
- An import drops the roads' means of a live week that has lost its index, or is under a day old.
- A seal's week has about 15 more bytes.
