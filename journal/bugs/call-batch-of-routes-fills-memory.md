# One batch of routes filled a node's memory

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A batch of 1.4 MB grew a node by 3 GB, and went on to the next replica.

**Cause.** Limits counted calls and points, and the answer was measured only once it was whole.

**Fix.** A batch counts its routes as they come, and stops with `invalid_argument` at 192 MiB. It also stops at its deadline.

**Tests.** `LargeBatch.IsRefusedForGoodOnceItsRoutesAreTooLargeToSend`.

**Cost.** The bound is for each batch, and each node that has a share counts its own.
