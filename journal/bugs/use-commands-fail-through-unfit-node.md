# `kestrel override` failed through an ingest node with a full disk, though plain HTTP succeeded there

Status: fixed. Found by a tester (a model) while running commands through faulty nodes.

**Seen.** With one disk of three full, `override close --url` of that node failed 3 times of 3. So did a node that was rebuilding.

**Cause.** A node passes no call on if it carries `Kestrel-Call`, as such callers try other nodes themselves. The commands use that
transport with one URL.

**Fix.** `override`, the `map` orders and `declare-gone` send `Kestrel-Pass-On`, and the node then passes the call on.

**Failed attempt.** A connection for each call still carries `Kestrel-Call`. Dropping the header would have cost the commands their
place at a crowded node.

**Test.** `WithOneNodeUnfit` in `tests/end_to_end/map_switch_test.py`.

**Cost.** One more header in the protocol.
