# The Java example waited for ever for the rest of a reply

Status: fixed. Found by a tester (a model) while testing 0.9.0.

**Seen.** A link fell silent after one packet, and a call with 2 s still waited after 30 s.

**Cause.** `HttpRequest.timeout` ends with the reply's header.

**Fix.** The example waits for the whole reply with its own limit, and cancels the exchange.

**Test.** `tests/end_to_end/go_and_java_test.py` has a server that sends a header and no body.

**Cost.** None.
