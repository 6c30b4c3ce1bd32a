# A long number under an ignored key loses a fix

Status: fixed. Found by a tester (a model).

**Seen.** `probes push` refused a line as malformed for a SIM card's number of 20 digits.

**Cause.** simdjson's DOM parser refuses a document with a whole number beyond 64 bits.

**Fix.** After that error, the line is parsed again with its long whole numbers quoted. So such a number can also be a driver's id.

**Test.** `JsonProbe.AWholeNumberBeyond64BitsLosesNoFix`.

**Cost and wrong turns.** Only such lines are parsed twice.
