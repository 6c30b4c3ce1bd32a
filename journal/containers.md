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

## Rollouts, DNS and TLS

With DNS cached for 30 s, an upgrade of the chart failed every matching call for 15 s, and lost the ingest majority. A new pod was ready long before its name led to it, so the next old pod was stopped.

| Option | Outcome |
|---|---|
| `minReadySeconds: 35` | It mends a rollout. But a budget for disruption counts ready pods, so draining two machines in turn would still lose the majority |
| `/ready` asks whether peers can call the node | It needs a new protocol, and says nothing of the balancer's cache |
| A readiness probe that begins after 35 s | Chosen. Rollouts and evictions both wait for it. The services list pods that are not ready, so a new pod takes calls meanwhile |

In the two cases, which mock the kubelet and DNS, none of 471 and none of 1,196 calls then failed. No eviction was run. A first install takes 35 s longer.

For TLS, a certificate cannot list the addresses of pods that do not exist yet.

| Option | Outcome |
|---|---|
| A flag that names what every node's certificate must say | Every caller that follows the cluster's view would need it: nodes, commands and the library |
| A certificate for each pod, from a driver | It needs more than the chart can install |
| Pods advertise the name that DNS makes of their address, under a wildcard | Chosen, as it changes no program. It needs DNS to have such names, and a shell to write the address with dashes |

HAProxy's settings take their files from the environment, so one file serves with and without TLS. nginx has no conditions, so the manual gives a `sed` command, which `balancer_tls_test.py` reads from there and runs.
Neither balancer's cost under TLS was measured.
