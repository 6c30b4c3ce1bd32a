# New commands and nodes could not fetch the map from 0.9.0

Status: fixed. Found by `release_0_9_test.py`, before 0.10.0 was released.

**Seen.** "this node knows no such field 4 in a kestrel.node.pb.MapChunkRequest".

**Cause.** Every fetch had come to set `pass_on`. A node refuses unknown fields in all calls but those that only nodes may make.

**Fix.** It is set only after a node has said that it lacks the file, and a refusal then counts as that answer.

**Tests.** `SameWeights` in `release_0_9_test.py`.

**Cost.** One more call for each chunk that is passed on.
