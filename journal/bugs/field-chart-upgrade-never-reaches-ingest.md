# The chart's upgrade never reaches the ingest pods

Status: fixed. Found by a tester (a model).

**Seen.** After the changelog's steps from 0.10.0, Helm reported success, the ingest pods kept the old image, and a deleted one was not replaced.

**Cause.** Kubernetes tries to add the new claim to each adopted pod in place, and gives up each round at the first such pod. The traffic and query pods were not held back either.

**Fix.** The manual has commands for both earlier releases. They pause the deployments, replace the ingest pods from the first, and then resume the others in order.

**Test.** `chart_upgrade_test.py` runs the manual's own commands against real controllers, and checks the order, that two ingest pods stay ready, and that a lost one comes back.

**Cost and wrong turns.** From 0.10.0, a pod that is lost between `helm upgrade` and the replacement of the pods before it waits for that. Keeping the old claims by Helm's `lookup` was not tried, as it gives nothing under `helm template`, and would leave those pods with no anchor.
