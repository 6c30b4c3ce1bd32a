# A new vendor's file outranked a speed file from 0.9.0 for taxis

Status: fixed. Found by a tester (a model). It was in no release.

**Seen.** 0.9.0 stored a speed file of 30 km/h. After the upgrade, a vendor's file gave that road 12 km/h. Cars kept 30, but taxis briefly had the vendor's speed.

**Cause.** Taxis [take a road's first vendor's speed at once](vendor-file-gives-taxis-free-flow.md), over what the cars lend them. A speed file from 0.9.0 reaches them only in that loan.

**Fix.** Roads under such a file keep the lent speed.

**Test.** `Borrowing.ANewVendorsFileDoesNotOutrankASpeedFileOfTheLastFormat`.

**Cost.** One pass over such files for each change of vendors' files.
