# In a split, the C++ client sent every call to the node that was cut off

Status: fixed. Found by a tester (a model) while testing 0.5.0.

The small side elects a leader with a higher term, and the client took its view, which named one query node.

A view now says whether its leader heard a majority of ingest nodes when it planned. `ViewFollower` takes a minority's view
only after 2.5 s with no news from a majority, which also covers the moment after a heal. While it has one it looks for a
majority whose views still advance, whatever their term. Calls also leave a node that
[answers with no lease](service-clients-stay-on-cut-off-host.md).

Tests: `Split.AClientFollowsTheMajorityThroughASplitAndItsEnd`, `AClientThatStartsOnTheSmallSideLearnsOfTheOther` and
`CallsLeaveANodeWithNoLeaseThoughTheViewNamesNoOther`.

Cost: when the majority is really lost, a client's view stands still for 2.5 s, once.
