# Required. Built from deploy/Dockerfile, as in registry.example.com/kvpact:0.13.0.
image: ""
imagePullSecrets: []

# Required, and the same for the engines: etcd://etcd1:2379,etcd2:2379,etcd3:2379/prod
store: ""

# Give one of the two. The engines need the same secret.
secret:
  # The name of a Secret with the key KVPACT_SECRET. It may also have KVPACT_OLD_SECRET,
  # KVPACT_ETCD_USER and KVPACT_ETCD_PASSWORD. The nodes are given no other key of it.
  existing: ""
  # Or the secret itself, for the chart to store. Make one with: openssl rand -hex 32
  value: ""

etcdTls:
  # The name of a Secret with ca.crt, if etcd serves TLS.
  secret: ""
  # Whether that Secret also has a tls.crt and a tls.key for the nodes.
  clientCertificate: false
# Without TLS, set this to say that no stranger can get onto the path to etcd. The engines then need
# KVPACT_TRUSTED_NETWORK=1.
trustedNetwork: false

replicas: 3

# The label of a Kubernetes node that names its rack, so that a lost rack costs only its own hits.
# Empty, since no such label is standard. Set it if machines fail together. See journal/racks.md.
rackLabel: ""

memory:
  # For blocks, as in `kvpact store --capacity`.
  capacity: 4GiB
  # Of the volume that holds them: a fifth more.
  size: 5Gi
  # A class of local volumes on a tmpfs, so that the memory outlasts its pod. Empty, since clusters
  # come with no such class. Set it if a rollout should keep every block. See journal/defaults.md.
  storageClass: ""

disks:
  # For each node. It may be 0 if the memory has a storageClass.
  count: 1
  # As in `kvpact store --disk-capacity` and `--disk-writes`.
  capacity: 90GiB
  writes: ""
  # Of each volume. An empty class is the cluster's default.
  size: 100Gi
  storageClass: ""

# The memory's volume counts towards these.
resources:
  requests: {cpu: 2, memory: 6Gi}
  limits: {memory: 6Gi}

# How long a pod that is scaled away may take to hand over its blocks.
drainSeconds: 1800
# How many pods may be missing before Kubernetes evicts no more.
maxUnavailable: 1
# A rollout waits this long after each pod, for the engines to use it fully again.
minReadySeconds: 10

# More flags for `kvpact store`.
extraArgs: []
podAnnotations: {}
nodeSelector: {}
tolerations: []
affinity: {}
