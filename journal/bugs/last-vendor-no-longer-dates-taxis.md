# A vendor's file that has only taxis' own lanes in a place does not date it

Status: open. Found by a tester (a model), in a fix that was never released.

**Seen.** With no probes, and a fresh file whose only road in a place has a taxi lane or is for taxis alone, taxis' routes there are degraded. 0.9.0 answers them as fresh.

**Cause.** Vendors' speeds no longer count on taxi lanes. And a vendor dates a place for taxis [only if it does for cars](core2-vendor-dates-borrowed-dead-speeds.md), whose speeds they borrow.

**Fix.** None was tried. The rule stays, as without it old speeds passed as fresh.

**Test.** There is none.
