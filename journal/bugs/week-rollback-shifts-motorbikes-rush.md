# A roll-back across time zones moved motorbikes' rush

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** After UTC, Tokyo and a roll-back, motorbikes took 128 s at 08:00 and 424 s at 17:00, for 447 s and 128 s.

**Cause.** The other map's loan passed for something that had been learned there, and came back. So did the former week's mark of its loan. The cars' week was again the former one, so no loan was due.

**Fix.** An inherited week drops that mark, [as after any other change](week-motorbikes-import-is-mixed-twice.md), and borrows in the same seal.

**Tests.** `BorrowedWeek.ARollBackKeepsNothingOfTheOtherMapsLoan`.

**Cost.** Until the switch, an owner of the next map keeps the cars' blobs, and borrows for each seal.
