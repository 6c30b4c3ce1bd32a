# The Python client gives some large calls 0.3 s

Status: fixed. Found by a tester (a model).

**Seen.** A matrix with over 100 points in `via` and a `Place` with over 100 trails raised `deadline_exceeded` after 0.3 s.

**Cause.** Each kind of call had its own copy of the node's rule, and two had fallen behind. A route with `continueStraight` also had half its work.

**Fix.** `sizes.py` has the whole rule, and works on the request as it is sent.

**Test.** `call_sizes_test.py` gives 600 random calls and batches to Python's rule and to a node's.

**Cost and wrong turns.** Nothing. See [Classing a call once](../classing-calls.md).
