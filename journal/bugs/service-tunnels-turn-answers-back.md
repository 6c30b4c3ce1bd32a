# Nodes behind loopback tunnels took a silent voter for ended

Status: fixed. No release had it.

Found by a tester (a model) while reading the proofs that a voter has ended.

**How it showed.** Each node ran on its own machine, listened on 127.0.0.1, and reached the others through local ports, as
with `ssh -L`. Both query nodes were cut off and a third started. It named a newer snapshot, and then they named an older.

**Cause.** Two nodes on loopback addresses in different networks were taken for two runs of one cluster that had moved.

**Fix.** That holds only if `kestrel up` started both, since it runs the whole cluster in one network. It tells its nodes
so in their environment. An option would be copied to other machines with the rest of a node's `argv`.

**Cost.** Nodes that were started by hand on loopback need the same proofs as any others.

**Test.** `EndOfAVoterOnLoopback.IsNotProvedFromTheOtherEndOfATunnel`. By hand, an `up` that was killed, copied and started in
another network and pid namespace was ready in 5 s.
