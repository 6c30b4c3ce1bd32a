# A drain never ended without room for a third copy

Status: fixed. Found by a tester (a model) while testing 0.5.0.

A draining node kept each region until three others served it, counting nodes and not room. It now waits for the nodes
that hold the region, are loading it or will have room for it, up to three, and always for one.

Two more drains could not end. If the node had a region's only copy, no other region gave up a spare copy for it. Now
one does. And if the other nodes cannot hold the map even once, the drain is refused at once.

Tests: `tests/cluster/drain_test.cc`, with 25 sizes of cluster.
