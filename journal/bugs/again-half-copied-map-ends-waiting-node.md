# A waiting node exited when its map began to arrive

Status: fixed. Found by a tester (a model) in 0.10.0, before its release.

**Seen.** Nodes waited for their `--map`, which was then copied into place over 8 s. Each exited with "the map is truncated".

**Cause.** The wait ended as soon as the name existed.

**Fix.** It ends when the file is sound. Until then the node logs what is wrong with it.

**Test.** `test_a_node_that_waits_outlasts_the_copying_of_its_map` in join_test.py.

**Cost.** A waiting node that is given a bad file warns every 30 s, and does not exit. One that starts with a bad file still does.
