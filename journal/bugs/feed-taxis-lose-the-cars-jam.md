# Taxis and motorbikes lost a jam whose cars reported late

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** With the cars' fixes 90 s late, a car got 533 s and a taxi 157 s, unmarked.

**Cause.** The borrower dropped all that one side knew of a place once the other was 75 s newer, even on roads that the other had not driven.

**Fix.** The older side gives way road by road, and is dropped only when it is 10 minutes old.

**Tests.** `Borrowing.LateCarsCountWhereNobodyElseHasDriven`.

**Cost.** The age is still the newer side's, so an unmarked answer can use speeds that are up to 10 minutes older.
