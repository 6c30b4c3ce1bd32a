# One HTTP/2 connection made a node hold 500 MB

Status: fixed. Found by a tester (a model) while testing 0.5.0.

Each of 8,000 streams had 60 kB of header in 30 bytes, and a last field that was malformed. nghttp2 reports no end of such a
header, so it was never charged, and it stayed until the stream's reset had been sent, which the caller prevented.

Headers come one at a time, so the start of the next now drops an unfinished one. Frames that wait in nghttp2 count as
unread answers. Decompressing such headers also took CPU, so a connection with no token is closed once they exceed 32 times
its bytes.

Tests: `Clients.MalformedStreamsKeepNoHeaders` and `Strangers.HeadersOutOfProportionEndTheConnection`.
