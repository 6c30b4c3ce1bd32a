# The archive dates snapshots by their ids

Status: fixed. Found by a tester (a model), in a review of the code.

**Seen.** The clocks were a year ahead for 12 s. Every later snapshot was archived under that future day, so the true day's export lacked them all, and `--keep-days` removed none.

**Cause.** The archive took the day from the id, and ids never come back.

**Fix.** `made_unix_ms_of` gives a snapshot's time, by its newest seal. The archive files and prunes by that. An id that is within an hour of it still names the folder, so that earlier releases find the file. Otherwise a reader looks in each day's folder.
An export also reads one manifest in 60 of the later folders, to find what earlier releases have filed there. Those stay until their folder's day has passed.
`Archive.FindsAndRemovesEachDaysSnapshotsHoweverFarTheirIdsAreAhead` shows it.

**The same mistake elsewhere.** A departure's range counted its horizon from the id, so it was too narrow. From feature level 4 on it counts from the snapshot's time.
A tour for now [went by the query node's clock](tour-starts-by-a-wrong-clock.md).
