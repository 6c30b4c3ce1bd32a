# etcd: what it is for, and how it is repaired

etcd has since been deleted: see [one leader](one-leader.md).

## The problem

A member that returns with an empty, old or damaged disk must be repaired without hand work, and losing all of etcd's
data must break nothing. Left alone, etcd 3.4 does this:

| Disk | The member |
|---|---|
| Empty | Exits: "member has already been bootstrapped" |
| Old | Panics: "tocommit(48) is out of range [lastIndex(11)]" |
| Damaged | Panics: "failed to open database" |

A prototype also saw it drop an acknowledged write after a member came back with an old disk.

## Options

1. **Remove the member and add it again**, as etcd's manual does. It keeps the data and the service. But it needs a
   quorum, so losing two disks of three needs a second procedure, and something must tell the cases apart. Not built.
2. **Wipe at every start.** It needs no diagnosis, but every restart is an outage and loses the drained list. Not built.
3. **Generations.** Keep the data while etcd runs. When it will not, make the whole cluster anew under the next number,
   which the supervisors pass round. One procedure covers every case, and the highest number wins, so they need no leader.

We chose 3, because the controller can write everything again in one round. In the tests, three repairs in a row (one,
two and three disks wiped) took about 4 s in all, the first start included. The price is that one bad disk interrupts all
members, so a member that keeps failing backs off.

## What is left for etcd to do

Placement had to go on without etcd, so ingest nodes can take over in turn, and that alone would be enough. etcd decides
a takeover when it can, keeps the drained list through a restart of every node, and shows operators the layout. It can
make a takeover slower, since the old lease has to run out first. A cluster started without `--etcd` loses only these.

## Keeping it closed

etcd's peer port has no protection but TLS with client certificates, and operators have only a shared secret. So each
member derives the same Ed25519 key from the secret and signs a certificate of its own, valid at all times so that clock
steps do not matter. The client port stays on loopback behind the supervisor. etcd's CORS setting would not have stopped
a page from posting to it blindly, so that port speaks TLS under the same certificate, which no browser trusts.

One failure on the way: etcd reads every block of a trusted file as a certificate, so a key in the same file gave
"malformed tbs certificate".

## Pausing

Pausing the process in `cluster.json` must pause the member, but a paused supervisor can pass nothing on. Making etcd
itself that process would rule out repair, since etcd dies in just those cases. A third, tiny process watches the
supervisor's state and mirrors it.
