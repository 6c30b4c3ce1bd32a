# One large message ended every consumer

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** A message of 17 MiB made the node refuse its batch, for each member in turn.

**Cause.** Only files had the limit of 4 MiB that batches count on.

**Fix.** The reader of JSON has it, so the message is named and skipped.

**Tests.** `kafka_test`: `test_a_message_too_large_for_a_call_is_skipped`.

**Cost.** None was seen.
