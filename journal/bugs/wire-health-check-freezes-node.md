# A health check of 16 kB froze a thread for a second

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A health check needs no token, and could inflate to 16 MiB. The unknown service's name was then quoted whole, as 96 MB of JSON.

A body with no token may now have 8 KiB, no health check inflates beyond that, and errors quote 200 bytes.

Tests: `Strangers.AHealthCheckMayNotInflateFar` and `Strangers.MaySendOnlyASmallBodyAndGetOnlyASmallRefusal`.
