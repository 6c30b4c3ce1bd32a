# Calls are refused as a stopped store goes on

Status: open. Found by a tester (a model). It is [stop-ends-with-refusals](stop-ends-with-refusals.md), which has the cause and the expected failure.
