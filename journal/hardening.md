# What callers can use up, and what nodes keep

All figures are from one busy 32-core machine, on a generated map of 40,000 segments.

## Vehicles

0.3.0 stored a probe only if its vehicle was empty or `car`, and reported the rest as stored. A fleet of `taxi`s lost all of
its traffic. A longer list of cars would fail the next fleet in the same way, so the list now names what is *not* a car. An
unknown two-wheeler then bends speeds a little, where an unknown car left none. `accepted` still includes the ignored
probes, because programs check that accepted and rejected add up to the batch.

## A token on loopback

Behind a plain proxy every caller comes from loopback, so the address proves nothing.

| Option | Verdict |
|---|---|
| Refuse calls that carry `X-Forwarded-For` | A plain `proxy_pass` sends no such header |
| A secret in the cluster's folder | `snapshot export --url URL` does not know the folder, and nodes started by hand share none |
| A file for each port under `/tmp` | Cleaners remove it under a running cluster, and nodes started by hand still share nothing |
| **One secret for each user, in the state folder** | Built. Nodes and commands need no flag, and `up` puts the path in each `argv` |

The price is that one user's local clusters can administer each other. At first commands sent it to any loopback address, so
another user who listened on a port that a command or a node called learnt it. Now the caller asks the kernel (`sock_diag`) who
owns the other end, after connecting and before the first byte. Having the server prove that it knows the secret would need a
round trip, and a binding to the connection against relays. A token from a file goes wherever it is pointed, as its node may well
run as another user; TLS protects that. The live map's
demo orders moved to the class of pushes, since moving simulated drivers can do no more than pushing probes can.

## Memory and connections

One budget held all bodies, charged by their announced length. So 32 announcements stopped the store's own calls.
Responses had a limit for each connection and none for the node.

| | 0.3.0 | Now |
|---|---|---|
| 150 clients that do not read a matrix of a million pairs: peak memory of the query node | 1,082 MB | 286 MB; 82 were refused |
| 32 stalled uploads of 16 MiB on each ingest node, then a batch of 5,000 probes | Refused | Acknowledged, and in a snapshot after 1.1 s |

A budget of their own would have saved the nodes, but left honest clients refused for two minutes. So a client's body is
charged as it arrives, large messages leave a quarter to small ones, and slow holders are dropped once half is taken. Each
holder checks its own pace, since evicting the slowest would need a registry across threads. A fixed least pace was
rejected: a slow link harms nobody while there is room. An answer is refused after it has been computed, which wastes that
work, but its size is not known before.

At the connection limit a caller is unknown until its first request. Each loop keeps the newest 128 such connections, so
silent ones cannot hold the places that nodes and `/live` need.

## `serving`

A wiped node said `serving` 3 s before it began to copy old snapshots. Making it wait to *count* would leave the store a node
short for as long as 16 GiB take to copy, so it counts as before and only the word waits. A blob is given up only when every
member is up and lacks it. Replacing all the members at once had the same hole, so a handover now copies the history too.

## Positions on disk

Erasing probes flushed only their column family. The write-ahead log is shared, and stayed until the other family was
flushed at 256 MiB. Both are now flushed every 2 s while probes come or go. Flushing only on erasure was not enough on
paper: the first file would hold 45 s of probes, and live until the last of them went.

A key stored beside the hashes would protect nothing from whoever has the disk, so it is derived from the secret and the
cluster's id. XXH3 with a seed is not meant to hide its key. OpenSSL's SipHash takes 78 ns a probe, or 0.12 cores at the
mission load, and needs no new library. Old folders open unchanged, because nothing reads meaning into a hash. When the key
changes, each driver's track starts again once.

## Ingest memory over map switches

The first guess was the heap. Most of it was mapped files: a map stayed open for five minutes after it arrived, in case it
was about to be staged, even if it had been served and replaced since. Now that grace is only for maps that were never staged.

| A switch every 20 s, 1,000 drivers, MB of the largest ingest node | 0.3.0 | Now |
|---|---|---|
| Mapped files, at most | 91 | 40 |
| Heap after 1, 16 and 45 switches | 8.5, 13.5, 18.7 | 9.3, 12.4, 13.1 |

The heap still grows while the 15 minutes of manifests fill up, and the run ended soon after that. RocksDB's table of small
rows could grow to 64 MiB between flushes, and is now capped at 2 MiB.

## Closures over a switch

A closed road that the new map lacks may be gone or drawn anew, and nothing tells the two apart, so both need `--force`. The
check reads the orders in the store and not the newest snapshot, which lacks a closure that was set a moment ago. It does
not cover one set in the few snapshots while a switch is under way, nor a rollback, which must not be held up.
