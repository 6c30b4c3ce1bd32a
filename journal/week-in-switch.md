# The week in a switch of maps

The week cannot be recomputed, and after the next map's first snapshot nothing is inherited any more. So the publisher needs proof, and not just the absence of an error.

An owner's reply has a hash of all the weeks that it inherited. The publisher switches only when that is the hash of its latest request, in every region. One comparison thus covers a late blob,
an unreadable one, a seal from before the served week last changed, and an owner of 0.9.0, which gives no hash. An owner inherits all or nothing, and seals either way, so its live traffic keeps up.

A switch that an earlier leader may have committed cannot be put off. A region that lacks its week then takes the one in that leader's manifest.

`--force` is also given for a smaller area or a closed road, so it accepts only the loss of a week that has arrived and cannot be read. A roll-back is forced only by its own flag.

Failing the seal was rejected: the publisher would take the owner for slow, and hand its region to a node that has fetched even less.

A served week of which every voter has lost a blob [keeps the rest](bugs/week-lost-blob-drops-the-rest.md).

## In the promise check

The fault run `metrics` can order its switch within 45 s of its first import, and never rolls back. `weeks` imports old probes and a typical week, waits 47 s, and then switches and rolls back.
In each, both traffic nodes are killed and started once two snapshots have the order. Closures and the served map are followed as well.

On 0.9.0 it breaks H1 and H7: one departure of 117,820 ms took 51,841 after the switch, and the other after the roll-back. Now both stay the same to the millisecond. It takes about 200 s on two cores.

Adding these rounds to `metrics` was tried first. With its four profiles on two cores, staging alone took 50 s. Its later imports may also move the times that are compared.
