# Behind the shipped balancers, a call that had succeeded was carried out again

Status: fixed. Found by a tester (a model) while testing 0.5.0.

**Seen.** A balancer sent a removal to a frozen query node, and after 35 s to another. The first woke, and removed the
closure that had been confirmed since.

**Cause.** Both settings repeated every call, and the node took the stale copy for a new change.

**Fix.** The node [drops a change whose caller has gone](audit-late-packet-undoes-closure.md). That is not enough: a
balancer's second copy would still undo what another operator did during the 35 s. So nginx, HAProxy and the gRPC
service config send a change again only if it was never sent, and both balancers hang up when the caller does.

**Test.** `balancer_tries_test.py` counts the copies that reach nodes which never answer. It also checks the short
tries, which `balancers_test.py` would pass without.

**Cost.** A change that meets a frozen or dying node now fails. Through a balancer, a caller that half-closes counts as
gone. HAProxy's file has a fourth list of nodes.
