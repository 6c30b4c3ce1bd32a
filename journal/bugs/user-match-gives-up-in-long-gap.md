# A long silence cut a fare short

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** After eight silent minutes, a trip of 13 km was measured as 1.1 km, with no gap listed.

**Cause.** The wider limit for a search across a gap was computed and never read. The lone fix beyond the jump was then dropped as a stray.

**Fix.** The search reads that limit. A first or last fix beyond a silence, which a car could have reached, stays as a `no_road` gap if no road is found to it.

**Tests.** `LongSilence.*`.

**Cost.** Such a search takes up to 25 times the pieces, so a trace with many long gaps meets the limit on work sooner.
