# Assumptions: the code against what it relies on

Tests that were written with the code share its beliefs about other software. So each belief was read against that
software's documentation or source, and each mismatch that was fixed got a test.

| What | Read against |
|---|---|
| RocksDB | `db_impl_open.cc` and `options.h` at 7.8.3, which Debian 12 has, and `HISTORY.md` |
| etcd | Parts of the source at 3.4.23, 3.5.16, 3.6.0 and the main branch. Run with 3.4.16, 3.4.23 and 3.5.16 |
| Connect | The protocol reference and FAQ of connectrpc.com, at 12f7ad8 |
| Protobuf's JSON | "ProtoJSON Format" on protobuf.dev, and the names of the conformance suite's required tests |
| OSRM | `docs/http.md`, the URL grammars, the table plugin and the request handler, at 4fc76ca |
| OSM | The wiki on access and conditional restrictions; OSRM's car profile and restriction parser; a count of the tags in Porto, Malta and Monaco |
| HTTP/1.1 | RFC 9110, 9111 and 9112, from memory |

## RocksDB

**The belief:** if synced writes are lost, the database refuses to open or opens at a lower sequence number, which the
`SYNCED` file shows. That holds only for a loss at the end. Recovery replays whichever write-ahead logs it finds, and
reads a manifest that is cut short as an older one. With two column families, several logs are usually alive. Three
harms each gave a table that opened at the full sequence number without a row that had been synced:

- an older log removed;
- an older log emptied;
- the manifest cut back to before a flush.

The node would have trusted that table, and vouched for batches that it no longer had. The earlier test harmed every
file of a table, but that table was too small to have two logs.

| Option | Verdict |
|---|---|
| `track_and_verify_wals_in_manifest` | Not built. Its record is in the manifest, so it cannot see the third harm. RocksDB's history lists three fixes for its false alarms, and a false alarm here sets a disk aside |
| A counter kept with a merge operator | Not built. It sees every gap, but 0.1.0 has no merge operator, so it could not read the table after a step back |
| Each write adds a row and deletes the last write's | **Chosen.** A gap leaves two rows. It costs four small changes a write, and 0.1.0 ignores the rows |

These beliefs held: a read error in a log fails the opening and is not taken for a torn tail; recovery flushes what it
replays, so a row that survived only in the page cache is written again; and the node records its distrust in the same
write that moves `SYNCED` on.

## etcd

Kestrel uses no watch and reads no old revision, so compaction cannot break it. With each of the three versions as an
existing three-member etcd, three ingest nodes kept one lease for 8 s, won another within 0.3 s of a compaction and a
revocation, had a new controller 2.2 to 2.4 s after the old one was killed, and got over paused members and a restart of
all. The tests of `kestrel etcd` also pass with 3.5.16. No later version could be had as a package; in the main
branch's source the gateway still takes and gives the same JSON.

The code needed no change, but the manual did:

- etcd 3.4 has its gateway on by default only when set up by flags. With `--config-file` it answers 404.
- etcd keeps every old value by default, and each change of placement writes one, so it needs automatic compaction.
- A flag that `kestrel etcd` passes is gone after 3.6.

etcd raises a lease to 1.5 election timeouts, and a write of the layout is not tied to the lease. Both are left: the
ingest nodes take over in turn without etcd, and a layout from a deposed controller lasts only until the next change.

## Connect, JSON and HTTP

| Found | Now |
|---|---|
| Two members of a oneof were accepted, so an override with `close` and then `speedKmh` closed nothing | Refused |
| A list or object that came twice was joined | The last counts |
| An unknown `Content-Type` got 400 | 415 |
| An error with no `message` lost its code, and one with an unknown code did not fall back on its status | As the protocol says |
| A `Transfer-Encoding` other than `chunked` was not refused | Malformed, and the connection closes |
| Trailers were added to a header that had been checked already | Dropped |
| `HEAD` gave a length of 0, and a whole URL as the target found no route | The body's length; its path |

Left as they are: unknown JSON fields are refused, as protobuf advises and Connect's own libraries do not, since a
misspelt `minSnapshot` must not pass. A wrong verb gets 501, not 405. Responses have no `Date`.

## OSRM

| Found | Now |
|---|---|
| Answers to `GET` did not forbid caching, so a proxy could serve old traffic with a young `ageMs` | `Cache-Control: no-store` |
| `?` is a character of polylines, which OSRM takes unescaped. Kestrel ended the path there | Accepted |
| `polyline7(...)` was read at precision 5 | Refused |
| The point for `NoSegment` was parsed out of a message's text | It travels as a Connect error detail |
| `continue_straight=true` with waypoints was refused | Supported, also in `Route` |

Leaving each waypoint the way that the fastest leg arrived would be simple, but that can make the next leg long. So each
leg is searched for every pair of directions, and the fastest chain is taken. A test compares it with trying every
combination of headings. OSRM's newest versions also take a `POST` with JSON, which Kestrel does not.

## OSM

| Found | Now |
|---|---|
| `access=taxi`, `foot`, `minibus` and the like were unknown words, so the road was open | Closed |
| Heights, widths and weights were ignored | A car must fit |
| `motor_vehicle=no` on a node counted only with a `barrier`, and a raised kerb never did | Both stop cars |
| A motorway or roundabout with an odd `oneway` value was two-way | One-way |
| Carpool roads carried through traffic | Destination only |
| `maxspeed:forward` went before `maxspeed:motorcar` | The vehicle goes first |
| Ways' `:conditional` rules were ignored in silence | Reported, and still not applied |

These took 3 ways and 10 segments from Porto. They left Malta's map and the generated one of 2 million segments the same
to the byte. Restrictions via ways, `except`, `no_entry` and `no_exit` needed no change. Kestrel still differs from
OSRM's profile on purpose: `private` roads are closed, not dear; a rising bollard stops cars; a motorway's link is
one-way; and a leftover `construction` tag closes nothing.

## Two relaxed tests

Both had been loosened after a false alarm, and both were looser than the alarm needed.

- **A replaced node** is stopped for good, so the check that nodes answer had to excuse it. But all of its calls were
  dropped, from every check, so a wrong answer from it would have passed. Now only its failed calls are. No recorded run
  hid anything, as a stopped node gave no answers.
- **The JSON fuzzer** skipped its round trip for any text with `-0` in it, which takes in every longitude from -1 to 0 and
  every exponent such as `e-07`. The cause was the writer's `-0`, which parsers read as a whole number. It now writes
  `-0.0`, and the comparison is exact again.
