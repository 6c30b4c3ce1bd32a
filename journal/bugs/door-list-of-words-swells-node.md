# A list of empty words swells a node

Status: fixed. Found by a tester (a model).

**Seen.** Eight calls of 16 kB, each of which inflated to eight million empty words in `avoid`, grew a node by over 1.5 GB.

**Cause.** Only messages counted as items, and memory was charged after decoding.

**Fix.** Whatever takes memory of its own counts, by the schema. An estimate is charged to the node's allowance before decoding, for pushes too.

**Test.** `ItemLimit.CountsTheWordsOfAList` and `BuiltRequests.NoListOrNestingOutgrowsItsStackOrItsMemory` both fail without it.

**Cost and wrong turns.** A JSON body of over 400 kB is walked once more, as protobuf. [Weighing a request](../weighing-requests.md) has the designs that were dropped.
