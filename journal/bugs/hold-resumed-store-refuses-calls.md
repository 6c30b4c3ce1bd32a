# Calls are refused as a stopped store goes on

Status: fixed by [votes that outlast a restart](../lasting-votes.md). Found by a tester (a model). It is [stop-ends-with-refusals](stop-ends-with-refusals.md), which has the cause.
