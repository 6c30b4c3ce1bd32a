# `map_parts_test` failed one run in twelve

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** It demanded that query-0 stores under 80% of the map.

**Cause.** Only the node with a single region does, which is whichever joined first. One call also had no retry, and a batch of errors counted as an answer.

**Fix.** The test asks `status` for the node with one region, keeps its limit, and waits for every answer. Its case of fetching from peers now asserts a fetch.

**Tests.** `map_parts_test`.

**Cost.** None was seen.
