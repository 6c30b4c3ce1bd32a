# Calls are refused as a stopped store goes on

Status: fixed where every ingest node is up. Found by a tester (a model). It is [stop-ends-with-refusals](stop-ends-with-refusals.md), which has the cause and the expected failure.
