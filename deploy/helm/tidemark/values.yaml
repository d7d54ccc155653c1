# Install one release in each region; see docs/kubernetes.md.

# The image that deploy/Dockerfile builds.
image: ""
imagePullSecrets: []
cluster: production
# The region of this release. One that is not a key of voterAddresses runs no voters.
region: ""
# For each region with voters, their addresses, which every node must reach. The voters are named REGION-1 and REGION-2.
#   us-east: [us-east-1.example.com:7460, us-east-2.example.com:7460]
voterAddresses: {}

# Each TLS secret has the keys ca.crt, tls.crt and tls.key. Their names begin with the release's name:
# RELEASE-voter-REGION-1, RELEASE-voter-REGION-2, RELEASE-replica, RELEASE-remover, RELEASE-agent, RELEASE-backup and RELEASE-monitor.

voter:
  # Arguments of a command that prepares the volumes: [init] for a new cluster, or those of restore.
  # While this is set, the release has only the volumes and a Job for each. No cluster can run with it, so it never formats a replaced volume.
  setup: []
  # Sources of environment variables for that command, such as the credentials of the backup's store.
  setupEnvFrom: []
  # Further lines of the TOML configuration file, such as preferred_writer_region = "us-east". See docs/configuration.md.
  settings: ""
  # 30 GB of data need 80Gi with the default archive; see docs/operations.md. Kubernetes refuses a change of it in an installed release, so enlarge the claims instead.
  storage: {size: 50Gi, className: ""}
  # A Service for each voter, through which other regions reach it. Annotations are templates, and can use {{ .voterName }}.
  service: {type: ClusterIP, annotations: {}}
  # Mounts the node's /dev/shm, so that a voter whose pod is replaced on the same node counts at once, and needs no new admission.
  # It is off because the Pod Security Standards forbid hostPath. Turn it on where they allow it. See journal/kubernetes.md.
  hostSharedMemory: false
  # The voters of a region run in different domains of this node label.
  topologyKey: kubernetes.io/hostname
  resources: {requests: {cpu: "4", memory: 4Gi}}
  nodeSelector: {}
  tolerations: []

replica:
  enabled: true
  autoscaling: {minReplicas: 3, maxReplicas: 200, cpuUtilization: 70}
  service: {type: ClusterIP, annotations: {}}
  extraArgs: []
  # How long a rollout lets a new pod copy values from the old ones before it ends one. The default copies 30 GB at 100 MB/s.
  minReadySeconds: 300
  # For 30 GB of data. A memory limit would include the page cache, and values would then be read from the disk.
  resources: {requests: {cpu: "1", memory: 2Gi, ephemeral-storage: 75Gi}}
  nodeSelector: {}
  tolerations: []

# Removes the replicas and agents of terminated pods from the roster.
remover:
  enabled: true
  # Also watches the pods with the label tidemark/member-of=CLUSTER in other namespaces, through a ClusterRole.
  allNamespaces: false
  # Also removes the pods of a Node that is deleted or out of service. It is off because such a machine may be only cut off, and still serve.
  # Turn it on where only a cloud controller deletes Nodes, after their machines are gone. See journal/kubernetes.md.
  trustNodeDeletion: false
  resources: {requests: {cpu: 10m, memory: 64Mi}}
  nodeSelector: {}
  tolerations: []

# A Deployment of your containers, with an agent as their sidecar on 127.0.0.1:7470 (gRPC) and 127.0.0.1:7471 (HTTP). See example-values.yaml.
agent:
  enabled: false
  count: 2
  prefixes: []
  containers: []
  volumes: []
  extraArgs: []
  resources: {requests: {cpu: 100m, memory: 256Mi}}
  nodeSelector: {}
  tolerations: []

# The continuous backup; see docs/backup.md. Give each URL to one release only.
backup:
  # s3://BUCKET/PREFIX, or /backup/DIRECTORY with claimName, or empty for no backup.
  url: ""
  # An existing claim, which the backup and the Jobs of voter.setup mount at /backup.
  claimName: ""
  # Sources of environment variables, such as AWS_REGION and AWS_ACCESS_KEY_ID.
  envFrom: []
  # For a cloud's workload identity. The Jobs of voter.setup use the same service account.
  serviceAccountAnnotations: {}
  extraArgs: []
  resources: {requests: {cpu: "1", memory: 1Gi}}
  nodeSelector: {}
  tolerations: []

# A PodMonitor, which needs the Prometheus Operator.
monitoring:
  enabled: false
  # Labels by which Prometheus selects it.
  labels: {}
  # A host name in the certificate of every node.
  serverName: tidemark
  interval: 15s
