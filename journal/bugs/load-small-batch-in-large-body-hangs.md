# A small batch in a body of over 48 KiB was never answered

Status: fixed, and never released. Found by a tester (a model) while testing [batches in order](../batches-in-order.md).

**Seen.** An idle node sent no reply to eight matching calls with hints in JSON, not even at their deadline. The next such batch displaced the stuck one, which then got a 503. The node also took 31 s to stop.

**Cause.** A large body is decoded on a thread for large calls, and the call came back with that thread's context, which has `is_large`. The engine took that to mean that its caller would fetch the batch's steps from it. A serving thread never did.

**Fix.** The engine keeps no step, and no flag decides who finishes a call. `answer` and `answer_share` always see a call through. `answer_in_steps` and `answer_share_in_steps` return the step, which cannot be discarded unnoticed, and dropping it would answer the caller.
A decoded call also gets back the context that it came with. So the pieces of a small batch of matching calls are urgent whatever its body's size, which they were not in 0.11.0.

**Test.** `batch_bodies_test.py` sends 200 random batches of 1 to 100 calls to all nodes of a split map, in protobuf of up to 0.5 MB and JSON of up to 6 MB, and compares each result with that of its call alone.

**Cost.** None.
