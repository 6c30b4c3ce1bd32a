# An import that was offered twice never ended after a crash

Status: fixed in 0.11.1. Found by a tester (a model), with real processes. 0.11.0 has it too.

**Seen.** The ingest nodes crashed in `history import-speeds`. The command then failed after two minutes, and so did each repeat until there had been none for 45 s.

**Cause.** The owner took one copy of the offer, and refused the other. That seal was not committed, and the refusal then barred every copy for as long as any was listed.

**Fix.** A seal looks at only one copy of each offer. That costs nothing.

**Test.** `WeekTest.AnOfferThatCameTwiceIsTakenAgainIfItsSealWasNotCommitted`.
