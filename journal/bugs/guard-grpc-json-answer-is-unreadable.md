# A large answer in gRPC with JSON was unreadable

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** It was gzipped, with no flag that says so.

**Cause.** `Accept-Encoding` was heeded for gRPC streams too.

**Fix.** It is not.

**Tests.** `stock_clients_test`: `test_a_large_answer_in_grpc_and_json_is_not_gzipped`.

**Cost.** None was seen.
