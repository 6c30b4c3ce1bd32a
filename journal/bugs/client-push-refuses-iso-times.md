# Some ISO 8601 times were refused

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** Java writes no seconds at a full minute, so such a feed lost one fix in sixty.

**Cause.** The parser needed seconds, dashes and colons.

**Fix.** They are optional.

**Tests.** `Timestamp.ReadsWhatIsUnambiguous`.

**Cost.** None was seen.
