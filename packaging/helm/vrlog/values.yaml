# Pod RELEASE-N is node N, counted from 1. Decommission a node before you lower the count.
replicas: 3

image:
  repository: vrlog
  # Default: the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  pullSecrets: []

tls:
  # A Secret with ca.crt, admin.crt, admin.key, and node-N.crt and node-N.key of each node.
  secretName: ""
# Runs without TLS and authentication if tls.secretName is empty.
insecure: false

# zone: the pod's label topology.kubernetes.io/zone, which Kubernetes sets from 1.35.
# machine: the name of the Kubernetes node.
rack: zone

storage:
  size: 100Gi
  className: ""

# A directory on a tmpfs of each machine. It keeps a restart from counting as a reboot. If it is
# empty, the witness ends with its pod.
witnessHostPath: /run/vrlog

# How long a pod that is being deleted waits until its groups can spare it.
drainTimeoutSeconds: 3600

# Further keys of node.toml.
settings: {}

resources: {}
nodeSelector: {}
tolerations: []
