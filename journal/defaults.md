# Defaults

## The problem

Version 0.1.0 listed its dangers as caveats and options. Most users read neither. So every warning, limit and option in
the docs and in `--help` was asked one question: left alone, can it give a wrong answer, lose data or leak positions?

## What changed

| Default | Harm | Now |
|---|---|---|
| An unacknowledged batch could count in some regions only | Broke "all or none" | [A cutoff at each start](majority-store.md#whole-batches-across-a-restart) |
| The calendar dated fixes from before a full restart | Clocks that stood still while the cluster was down made old traffic look fresh | [Their age is unknown](#ages-after-a-restart) |
| Beyond loopback, a secret was enough | Probes and the secret went in clear, and anyone could watch the live map | [It refuses to start](#beyond-loopback) |
| An archive took the user's umask | Days of speeds, 5 s apart, show single cars on quiet streets | A new one is closed to other users |
| No through traffic on any service road | Some real trips were minutes too long | [Those that save 3 minutes are open](import.md) |
| A full disk took covered probes and old snapshots at once | A region's new owner could find nothing to replay | [Snapshots go first](#a-small-disk) |

### Ages after a restart

| Option | Verdict |
|---|---|
| Trust fixes that are later than the calendar at the node's start | Wrong when a clock resumes from a little before it stopped, which is the usual way for it to be wrong |
| Add the kernel's boot id and clock to each seal | Helps only when no machine rebooted |
| **Date fixes only if the region was complete in the snapshot before** | Built. Its first complete seal covers all that was stored earlier, so any later change comes from new probes |

The price is one more period of degraded answers after a full restart. A node that has stayed up keeps the age that it
knew, so the restart of the publisher alone degrades nothing.

### Beyond loopback

| Option | Verdict |
|---|---|
| Derive certificates from the secret, as etcd's members do | Nothing to set up between nodes. But senders of probes use the same port, and they must not have the secret |
| Warn in the log | Nobody reads it in time |
| **Refuse, unless there is TLS and a query token, or `--trusted-network`** | Built. It is also an environment variable, so that one set-up serves both versions during an upgrade |

### A small disk

`--snapshot-disk` is 16 GiB, which looked wrong for a disk of 8. It is only a bound: free space is what stops the
history. `kestrel_bench store --batch-bytes 30000 --snapshot-bytes 33000000` is the mission at 60 M segments. Each of
three nodes had a memory disk of 4 GiB to itself, so that it filled in minutes; for that the bench's demand for a new
folder was lifted.

| Below 1 GiB free | Run | Batches refused | A node's folder, once full |
|---|---|---|---|
| Probes and snapshots go together | 260 s | 0 | 1.3 to 3.1 GB: every 40 s all covered probes went |
| **Snapshots have gone first, from 1.5 GiB** | 360 s | 0 | 2.6 to 2.8 GB |

By these figures a disk of 8 GiB keeps about 11 of the 15 minutes at 60 M segments, if no map lies on it.

## What stayed

| Default | Why |
|---|---|
| On loopback there is no secret, so the machine's other users can read the last 45 s of probes | With one, a node that joins `kestrel up` and a plain `curl` of probes would both need it. A shared machine should give `--secret-file` |
| A secret's file [may be readable by others](bugs/secret-file-readable-by-others.md) | Mounted secrets usually are, and the mode alone does not say who can reach the file. The guides make them under `umask 077` |
| A command sends its token to an `http://` URL | The user typed that URL, and no node serves one beyond loopback unless its network is trusted |
| `/live`, `/ready`, etcd's `/health` and the live map's own files need no token | They hold no positions, and load balancers have no token |
| Exports and `load` records take the user's umask | One is a single snapshot, made to be handed to a checker, and the other holds made-up points |
| Degraded answers are given, not refused | The mark is in every reply, and dispatch prefers an old time to none |
| `archive` keeps every day | The other default would delete data |
| `members salvage` loses data | It cannot run without `--accept-data-loss`, or while a majority is up |
| Blob files are checked when read, not at a start | A damaged one is never used, and is fetched again |
| Rules that depend on the time of day are not applied | It needs a metric that varies with time. `map build` lists them, and an override can close such a street |
