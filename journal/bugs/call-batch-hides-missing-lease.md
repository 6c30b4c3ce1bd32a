# A batch with no answers lacked the mark for no lease

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** It named an old snapshot, with no mark.

**Cause.** The mark was taken from its results.

**Fix.** A node with no lease refuses a batch in which no result can carry the mark.

**Tests.** `test_an_answer_says_when_its_node_has_no_lease`.

**Cost.** Such a batch gets 503, and not the errors of its calls.
