# A full log disk ended the Kafka consumer

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** The first rejected probe ended it with SIGABRT.

**Cause.** `fmt::print` throws if it cannot write, on a thread that catches nothing.

**Fix.** Such lines go through `tell`, which drops what it cannot write.

**Tests.** `kafka_test`: `test_a_log_that_cannot_be_written_stops_nothing`.

**Cost.** None was seen.
