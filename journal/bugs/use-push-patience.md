# `probes push` stayed up after giving up, and had no patience at its start

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** On a quiet stream the command hung after its patience ran out. With no cluster at its start it gave up after 5
s.

**Cause.** Only the thread that reads the input looked at the failure, and the first connection had a fixed 5 s.

**Fix.** The sender that sees the last failure ends the process. The first connection is tried for `--patience`, unless
the error is one of TLS or is not transient.

A tester (a model) then found that `--patience 2` took 10.2 s with no majority, since each try had its own 10 s. A try now
ends when the patience does, and that run takes 2.1 s.

Another tester (a model) found that `--patience 1` then failed 4 of 12 times with one of three ingest nodes frozen. The
call still had 10 s, and so turned to a second node only after 1.25 s. Its deadline is now at most the patience.

A third tester (a model) found that a short patience still failed at the start, in a third of runs with a frozen node. A frozen first seed took a second, and
the command waited for the grid of regions, which a push does not need. The other seeds are now asked after 250 ms, and the command goes on once it knows the nodes.
A TLS handshake that broke off, as behind a forwarder whose node is down, was taken for a wrong certificate, and is now tried again.

**Tests.** `TwoAddresses.AFrozenSeedDelaysTheFirstViewOnlyBriefly`, `Pusher.TellsOfAFailureWhileTheSourceIsSilent`, `Pusher.NoTryOutlastsThePatience`, `end_to_end.push_test`.

**Cost.** A mistyped port now takes `--patience` to fail, with a warning each second.
