# Half a request on each connection held 245 kB

Status: fixed. Found by a tester (a model) while testing 0.5.0.

3,000 connections with no token held 737 MB. A connection's read buffer doubled up to 256 KiB whenever a read filled it, and
neither it nor an unfinished header was charged.

Until a connection has shown a token, its buffer grows only for a long header, and all that it holds over 8 KiB counts
against the strangers' 16 MiB on each thread. When that is full the oldest holder is closed. A refusal would fall on the
newest, whose token may be in its next bytes. Clients' buffers of over 64 KiB share 64 MiB, beyond which they are read in
smaller pieces.

The first version failed two further trials with 3,000 connections. A closed connection keeps its memory for another turn, so
unread pages held 1,100 MB while they were being closed. That memory now counts too, and a page that finds no room is refused.
Half an HTTP/2 field, the tables that cancelled streams leave, and the kernel's send buffer had not been counted either. Of eleven
kinds of request, the worst now grows a node by 121 MB, of which idle HTTP/2 connections take 55.

Cost: of more than about ten browsers that fetch the live map's script at once, over slow links and from one thread, some are
refused or lose their connection.

Tests: `Strangers.HalfRequestsMakeWayForACallerWithALongHeader`, `Strangers.HalfAFieldCountsAndSoDoesWhatCancelledCallsLeave` and
`Strangers.TheKernelHoldsLittleOfWhatTheyLeaveUnread`.
