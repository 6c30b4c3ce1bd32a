# A red light was a standstill under fixes that had no speed

Status: fixed. Found by a tester (a model) while trying [the fix for red lights](traffic-red-light-shows-as-standstill.md)
with other phones.

**How it showed.** With a fix every 10 to 30 s and no speeds, a red of 90 s cost up to 472 s.

**Cause.** The leg in which a car sets off covers 30 m in 15 s, which read as a creep. So the line was no longer one that
only waits.

**Fix.** Such a leg counts as pulling away, until the next one tells.

**Test.** `PlainJams.NorDoesItUnderFixesThatHaveNoSpeed`.

**Cost.** With such phones, a standing car's first move up counts one fix later.
