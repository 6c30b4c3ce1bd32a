# An image and a chart

Users run dispatch on Kubernetes, and Kestrel had only systemd units. No container engine runs where it is tested, so the image is made by `umoci` and `skopeo`
from unpacked Debian packages, and takes 87 MB. The tests run it under bubblewrap.

| Choice | Options | Why |
|---|---|---|
| Ingest nodes | A StatefulSet for each zone, or **one for all** | Three sets would know their zones on any Kubernetes, but an upgrade would restart all three members at once |
| Their zones | A role that may read machines, or **the pod's own label** | The label needs Kubernetes 1.35. Without it pushes cross zones, and no answer is wrong |
| `init` | A hook, or **a plain job on install only** | With `--wait` a hook runs once the pods are ready, which they never are before `init`. On an upgrade it would turn three lost disks into an empty cluster |
| The balancer's checks | `track`, as in the shipped settings, or **checks in each backend** | DNS fills each backend's places apart, so a place could track another pod. It costs a node 32 checks a second from each balancer |
| CPU | A limit, or **a request and as many threads** | A quota stops every thread for the rest of its 100 ms. Nodes that do get one now count their threads by it |
| TLS | Certificates for pods, or **none, which the user must confirm** | Disposable pods are known by their addresses, which no shared certificate names |

Only the chosen ones were built. The first run showed that a node with no map exits while the cluster has no leader. A kubelet restarts it, and so does the test.
It was left so, since a misspelt `--map` should fail at once, and [waits](bugs/lead-mapless-node-exits-before-leader.md) since 0.10.0. A later run got 200 from the balancer's `/ready`, and then 503 for a push, as that backend's checks
were a moment behind. `/ready` now needs a pod in every backend.

The test kills three of four query pods, and calls once the balancer has noticed. Its wait for that could match a line from the balancer's start, and so did not wait,
which failed a full run. It now goes by each pod's last state: four must be up before the kill, and one after it.
