# After a receipt had named a snapshot, the same client was answered from an older one

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**How it showed.** A client got a receipt's snapshot from one node. Its next call went to a node that was cut off, which
answered from an older snapshot that lacked the batch.

**Cause.** Neither library raised its floor in `check_receipt`, and a node with no lease answers calls with a floor.

**Fix.** Both raise the floor, unless the reply has `notInService`.

**Tests.** `tests/client/receipt_floor_test.cc` and `tests/end_to_end/receipt_floor_test.py`.
