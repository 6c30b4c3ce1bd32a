# A name in Latin-1 failed routes with steps

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A node that passed such a route on gave `internal`, and `speeds export` wrote a table that was not UTF-8.

**Cause.** Nothing checked the encoding of a PBF file's tags.

**Fix.** `map build` writes `?` for each byte beyond ASCII of such a name or sign, as JSON answers already did.

**Tests.** `Signs.OneThatIsNotUtf8BecomesText`.

**Cost.** A map that has such a name must be built again.
