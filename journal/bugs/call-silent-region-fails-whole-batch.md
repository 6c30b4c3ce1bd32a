# A batch had some results and lacked others

Status: fixed. Found by a tester (a model) in 0.9.0.

**Seen.** With a silent region, a batch got either 200 with `unavailable` in places, or `deadline_exceeded`, by how many calls crossed to it.

**Cause.** The manual promised the other calls' results, against the brief's all or none.

**Fix.** Any failure that a retry could mend fails the batch, also in a share from 0.9.0 and in a part that the library has split off. A call's own answer stays its result, as does a floor that is out of reach. Calls that a library has gathered never wait for another node in the batch, and are sent again alone.

**Tests.** `StreetBatch.FailsWholeWhenARegionIsDown` and `BatchInParts.AnOverloadedNodeFailsAllOfIt` replace the tests of the old promise. Also `StreetBatch.AGatheredCallGetsItsAnswerOrIsSentAloneWhenARegionIsDown`.

**Cost.** A batch that spans regions needs all of them. Nodes of 0.9.0 answer in the old way until they are upgraded.
