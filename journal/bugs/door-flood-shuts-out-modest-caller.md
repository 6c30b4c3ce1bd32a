# A flood shuts out a modest caller's new connections

Status: fixed. Found by a tester (a model).

**Seen.** Beside a named caller's flood, most matching calls of the query token's holder took over 300 ms, and so did a named caller's with a URL of 4.7 kB.

**Cause.** The lobby let only named callers pass as modest, and looked for the token only in the first 4,096 bytes.

**Fix.** Where there is a callers file, the holders of the token files count as a caller like any other. If a header does not end within 4,096 bytes, the lobby looks at 64 KiB.

**Test.** `LobbyTest.FindsATokenAfterALongUrl`. The unnamed caller's part has no test in the repository, as it shows only in times. The case passed, with none of 300 calls late.

**Cost and wrong turns.** A long header is copied twice. Without a callers file everybody is the unnamed caller, whose flood would pass as modest whenever the lobby had held it back, so nothing changes there.
