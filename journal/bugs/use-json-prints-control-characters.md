# JSON held some control characters raw

Status: fixed.

Found by a tester (a model) while trying to break the fix of
[`wire-odd-text-reaches-logs-and-terminals`](wire-odd-text-reaches-logs-and-terminals.md).

**Seen.** `probes push --dry-run` printed a driver's id with U+009B as it was, and a terminal takes that for a command.

**Cause.** The JSON writer escaped only what JSON demands, which leaves out U+007F to U+009F.

**Fix.** It escapes those too, so the fix holds for every `--json`, for JSON logs and for answers.

**Test.** `Json.SpellsOutEveryControlCharacter`.

**Cost.** None. The strings read back the same.
