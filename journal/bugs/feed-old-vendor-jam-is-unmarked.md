# A vendor's jam of an hour ago was unmarked

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** In a town with probes, a street took 1,296 s in place of 152 s, at an age of 4 s.

**Cause.** A file was laid whatever its time.

**Fix.** One that is over nine minutes old is left out. A region whose seals have stopped is marked once a file in them is ten minutes old, as for a jam.

**Tests.** `VendorAges.AFileThatIsKnownToBeOldIsLeftOutOfALivingTown`.

**Cost.** A place that has only a vendor is degraded from nine minutes on, and not from ten.
