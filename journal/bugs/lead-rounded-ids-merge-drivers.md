# Rounded and missing ids made many drivers one

Status: fixed. Found by testers (models), as leads.

**Seen.** `probes push` took `3.56938E+14` and `NULL` for drivers' ids in silence, from files and from Kafka. A spreadsheet's "Total" row passed `--dry-run` as a probe.

**Cause.** Any text was an id.

**Fix.** CSV and JSON share `fault_in_driver_id`, and such a row is named as bad. An id is rounded if its exponent has a `+` and stands for digits that are not there.
The usual spellings of a missing value or a total count only in their exact case, as `Nan` is a name.

**Tests.** `ProbeReader.NamesAnIdThatManyDriversWouldShare` and `KeepsARealIdAsText`.

**Cost.** A driver who is really called `NA`, or 100000 written as `1e+05`, is refused too. The API still takes any text, as released programs may rely on that.

**Not found by it.** An id that was rounded and then written in full, such as `356938000000000`, looks like any other. So does a total in another language.
