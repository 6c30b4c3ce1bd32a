# A log shipper's `@timestamp` replaced the fix's time

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** A jam of 25 minutes ago was answered as live, with no word of the key.

**Cause.** Punctuation does not count in a name, so both keys had one rank and the later won. Unused keys were found by rank too.

**Fix.** A name that begins with a mark ranks last, and every key but the chosen one is named.

**Tests.** `ProbeReader.TakesTheFixsTimeBeforeAShippersAndNamesTheOther`.

**Cost.** None was seen.
