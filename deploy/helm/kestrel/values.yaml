# The first four have no default, and one of the next two is needed. See docs/kubernetes.md.

# Where you have put the image from scripts/image, with its tag.
image: ""
# Three values of the machines' label topology.kubernetes.io/zone.
zones: []
# Where new ingest nodes download the first map.
mapUrl: ""
# A Secret with the keys secret, query-token, ingest-token and admin-token.
secretName: ""
# A Secret with the keys tls.crt, tls.key and ca.crt, as cert-manager makes it. All calls then use TLS.
tlsSecretName: ""
# Without one, say true if others cannot tap the pods' network, or if it encrypts.
# Off, as probes and tokens would cross that network in clear. See journal/containers.md.
trustedNetwork: false

# A further key of the first Secret, such as callers.toml, which holds a callers file. See docs/security.md.
callersKey: ""
# Makes a new cluster on install. Turn it off to restore a backup.
init: true
# Lets `kestrel init` go on though a power cut can lose data on the ingest nodes' volumes. It is only for trials.
acceptUnsafeDisk: false
# Metrics that query nodes have ready before any call asks, such as no-toll. See docs/departures.md.
keepMetrics: []
# Further flags for every `kestrel node`.
nodeFlags: []
imagePullSecrets: []
# Empty for the default class.
storageClass: ""

# A node's threads follow `cores`, and how much of the map a query node holds follows `memory`.
ingest:
  cores: 2
  memory: 16Gi
  disk: 50Gi
# Each ingest node's second volume. It holds 512 bytes, so take the least that the storage class allows.
anchor:
  disk: 1Gi
traffic:
  perZone: 1
  cores: 4
  memory: 16Gi
query:
  leastPerZone: 1
  mostPerZone: 8
  cores: 4
  memory: 16Gi
  # Nodes are added above this share of their threads. At a half, two zones can do the work of three.
  busyShare: 0.5
  # Such as for spot machines.
  nodeSelector: {}
  tolerations: []
balancer:
  image: haproxy:2.6
  replicas: 3
  cores: 2
  memory: 1Gi
  serviceType: ClusterIP
backup:
  # Empty for no backups.
  schedule: "17 * * * *"
  disk: 50Gi
clusterDomain: cluster.local
# How long a pod's name may give an old answer. A new pod is ready no sooner. CoreDNS as Kubernetes ships it has 30.
dnsCacheSeconds: 30
