# One request with no token aborted any node

Status: fixed. Found by a tester (a model) while testing 0.5.0.

An empty chunked body that arrived as `0\r\n`, `\r`, `\n` ended the process. Beast 1.74 asserts that it has five bytes when
it looks at the last chunk a second time, which is wrong when that chunk is also the first.

`net::Parser` now waits for five bytes before the first chunk, since no chunked body is shorter. Turning assertions off
would also have passed, but a release keeps them on purpose: the others guard memory.

`Parser.ReadsAChunkedBodyHoweverItIsCut` tries every way to cut four bodies, as requests and as responses. The fuzz
targets in `tests/fuzz/wire.cc` now feed their input in pieces and compare the results. There are new targets for a whole
HTTP/1.1 or HTTP/2 connection, gRPC's messages and timeouts, and tile paths.
