# Navigate puts a driver who passes their closed start back at the beginning

Status: fixed with a token, and an estimate's error without one. Found by a tester (a model), in a fix that was never released.

**Seen.** With 31 m left and no GPS error, it said 501 m. Of 141,700 calls, [the fix](end-navigate-skips-way-out-of-closure.md) mended 117 and broke 15, so it stays. In 13 of those the caller still sent the passed segments.

**Cause.** By reading, the 10 m of credit in `prefer_way_out` outweigh a fix that lies exactly on the route.

**Tried.** Nothing. Giving no credit against a fix within 3 m of the route would need the comparison again, as GPS errors put drivers there too.

**Test.** None.

**Since 0.11.0.** [One filter with a memory](../navigate.md) has replaced the rules above, and that page has the rates. `Drives.*` and `Progress.*` test it.
