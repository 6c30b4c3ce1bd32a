# A via within a via ends every node that reads it

Status: fixed. Found by a tester (a model).

**Seen.** One `Matrix` of 1,550 gzipped bytes, with `via` nested 200,000 deep, ended a node with SIGSEGV. HAProxy then sent it to each of the others.

**Cause.** The walk that counts a request's items recursed as deep as the types go, and since 0.11.0 a `Point` holds `Point`s.

**Fix.** The walk stops at the decoder's own depth of 100, and refuses the request.

**Test.** `ItemLimit.RefusesAViaWithinAViaWithoutFollowingIt` and `BuiltRequests.NoListOrNestingOutgrowsItsStackOrItsMemory` both crash without it.

**Cost and wrong turns.** Nothing. [Weighing a request](../weighing-requests.md) has the attempts at the fuzzer.
