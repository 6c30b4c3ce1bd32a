# A script that half-closes loses its numbered calls

Status: fixed. Found by a tester (a model).

**Seen.** 28 of 30 pipelined matrices with `Kestrel-Call` got 499, though their caller was reading.

**Cause.** The end of input was taken for a caller that had gone, as Kestrel's own transport never half-closes.

**Fix.** After the end of input a numbered call is judged as a plain one is: the node sends the first byte of a response, and the caller has gone if that draws a reset.

**Test.** `LookForCaller.ANumberedCallIsGoneOnceItsCallerHasClosedButNotWhileThatStillReads`.

**Cost and wrong turns.** A client library that has closed is noticed a round trip later. A numbered change to overrides still counts as abandoned at the end of input, since applying an abandoned one is the worse mistake.
