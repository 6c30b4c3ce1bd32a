# Metrics, stopping and limits

Figures are from a 32-core shared AMD EPYC VM that was busy with other work.

## Counting calls

A single travel time costs the server about 2.4 µs, so counting had a budget of 100 ns. The counters of prometheus-cpp
are shared by all threads, and finding one by its labels means a lock and a map of strings. We did not measure them.
Each server thread has counts of its own, by route number, under a lock that only a scrape contends for: 41 to 44 ns a
call, the clock included (`kestrel_bench counting`). The library only writes the text.

Every other metric is worked out at the scrape from `Vitals`, which `/ready` also reads. So no role knows about
Prometheus, and the two cannot disagree.

The snapshot's age in the metrics leaves out the probes' own times, unlike an answer's `ageMs`. Otherwise one region
with no drivers would make it unknown for good, and hide a stalled publisher.

## Stopping

`kestrel drain` already moved regions without a failed call, but it is remembered by name, and a restarted node would
stay empty. So a stopping node says so in its report, and counts as drained only while it lives. If it never comes back,
`status` reports it like any dead node.

Waiting for every call to finish would never end, since peers hold long polls. The library and peers retry, so a node
waits only for plain HTTP clients.

A wrong guess: an ingest node needs no controller to take probes, so at first it was ready without one. The rolling
restart test then failed a `Matrix` call that was sent to a fresh ingest node, which had no view to pass it on by. Every
role takes every call, so every role now waits for a view.

On four network namespaces, set up by the guide's own commands with a shell function in place of `systemctl`, nine nodes
were restarted in turn in 24 s under 2,900 calls and 14,000 probes a second. No call or push failed, and the slowest
matching call took 39 ms against a deadline of 300.

## A body's size is no limit on memory

Under a cap of 1 GiB, four requests of 16 MiB at once got `std::bad_alloc`. Each was a list of 5 to 8 million empty
points or probes, and the limits on matrices and batches were checked only after decoding.

| Option | Why not |
|---|---|
| A smaller body | A full batch as JSON needs most of 16 MiB |
| An arena that refuses to grow | Protobuf's allocator hook has no way to fail, and batches reuse a message on the heap |
| **Count the items first** | Chosen. Bodies under 400 kB cannot have too many, so ordinary calls skip it |

What is left is the JSON parser's own tables, about 14 times the body while it is read.

## etcd and the secret

Nodes sent the secret with every call, also to etcd. A plain etcd refuses a token that it does not know, and should not
see ours. A flag for "this etcd is not ours" would leak the secret whenever it was forgotten. Nodes now send a pass that
is derived from the secret, in a header that a plain etcd ignores.

## The configuration file

CLI11 2.1, as in Debian 12, reads files only for the top command. toml++ parses the file, and its values go through
CLI11's own options, so there is one list of names, defaults and checks.

## Following the docs as a new operator

We ran the guide's commands, cut from the page, in five `systemd-nspawn` containers with systemd 252 and a network
namespace each, and then on five VMs. The VMs had no systemd, so a shell function ran the units' `ExecStart` lines.

| What got in the way | What we did |
|---|---|
| The recipe had no TLS, and no page said how to make certificates | It now has both, with the three tokens |
| `systemctl restart` returns before the node is ready, and nothing said how to upgrade | The guide has the loop. `Type=notify` was no answer: a blank ingest node is not ready until `init`, which comes after it starts |
| Changing `http` to `https` left all ingest nodes waiting, since each is known by its URL | The guide has a way by `members set`. It kept the overrides, but a client with an `http` URL failed once that host had changed |
| `systemd-analyze security` scored the units 8.3, "exposed" | No capabilities, devices or rare system calls: 3.2 |
| `listen = 8470` meant host 8470, port 80 | A port alone is refused |
| A stale `KESTREL_TOKEN_FILE` stopped every command, even `node`. CLI11 checks the environment for all subcommands | The file is checked when it is read |
| A .deb made on Debian 13 would have claimed to run on 12 | It asks for the builder's C library |
| A node that held two maps would have given its regions' series twice | It adds them up |
| The limit on connections had been tried only without TLS. With it each takes 70 kB | Stated. At that rate 16,384 would not fit the tests' cap of 1.5 GiB |
| The first snapshot after a switch had 49 to 70 of 144,000 segments over three times slower than the one before, against 3 to 11 otherwise | It comes with any new owner: see [checkpoints](../docs/snapshots.md#checkpoints). After the fix there, 17 and 18 |
| On the VMs, `kestrel load` failed 170 to 353 calls as it started | The client's [window](overload.md) took its own TLS handshakes for an overload. We first blamed the tools that started beside it, but starting them apart changed nothing. On one machine it never showed |

With two of three ingest nodes stopped, Prometheus fired `KestrelNoMajority` after 33 s and `KestrelSnapshotOld` after
114 s. They cleared 8 s and 18 s after the nodes were started again.

Grafana was not to be had. The dashboard was checked against the types of `@grafana/schema` 13, which found that its panels
lacked `overrides`, and its queries were run over that outage.

Two things are left. With no token, `kestrel map stage` asks for the query token, which its first call needs, and only then
for the admin's. And a client that starts cold under TLS and load has taken up to 280 ms for its first calls.

Counting a call for the metrics cost 41 to 44 ns (`kestrel_bench counting`, commit `e89ae08`, on a shared 32-core AMD EPYC VM).
Every other metric is worked out when it is scraped.
