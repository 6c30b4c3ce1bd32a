# A driver's position stays in the store's files for six minutes, in the seals

Status: open.

**Seen.** 32 bits of a held-up driver's hash and its place were in a blob 350 s after its last fix.

**Cause.** A spell is kept for 300 s after its car was last heard, and an old blob for 60 s more.

**Fix.** None yet, and none was tried. Spells now need the hash to know a repeated batch and a car that is heard again,
which keep answers right. A fix must replace it with something that only that car's own fixes can be matched with, and
shorten the life of old evidence blobs.

**Tests.** `Privacy.AnEstimateNamesNoDriverWhoHasBeenSilentForAMinute` has the expected failure.

**Cost.** None.
