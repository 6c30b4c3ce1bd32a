# A long silence cut a fare short

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** After eight silent minutes, a trip of 13 km was measured as 1.1 km, with no gap listed.

**Cause.** The wider limit for a search across a gap was computed and never read. The lone fix beyond the jump was then dropped as a stray.

**Fix.** The search reads that limit. A start or an end that is left out, and lies over 100 m off, is listed as a gap with the reason `left_out`. Keeping such a lone fix as a jump was tried first, and [crashed nodes](refix-match-lone-fix-kills-node.md).

**Tests.** `LongSilence.*`.

**Cost.** Such a search takes up to 25 times the pieces, so a trace with many long gaps meets the limit on work sooner.
