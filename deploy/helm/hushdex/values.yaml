# docs/kubernetes.md in the project explains these.

# Required: the image that you have built from deploy/Dockerfile.
image: ""
imagePullSecrets: []

# The Secrets NAME-catalog, NAME-ingest, NAME-node and NAME-admin hold the subfolders
# that `hushdex credentials` makes. NAME is this value, or else the release's name.
credentials: ""

archive:
  # s3://BUCKET/PREFIX. Without an archive, a lost cluster must be fetched from the providers again.
  url: ""
  # A Secret whose keys are variables, such as AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  secret: ""

# The class of all volumes, if not the cluster's default. It must bind a volume only once its pod has a machine.
storageClass: ""

prometheus:
  # Addresses or networks that may read the metrics of nodes, fronts, relays and gateways.
  from: []
  # Adds a PodMonitor and the alert rules, with these labels. That needs the Prometheus operator.
  enabled: false
  labels: {}

# How long the cluster's DNS may give a pod's old address. A new pod counts as ready only after that, or twice that for a node or front.
dnsCacheSeconds: 30

# Lets all pods share machines and zones, as on a laptop. One failure can then lose
# the data, and one machine sees both lookups and plaintext.
trial: false

# Each role also takes:
#   settings: any flag of its command, by name, as in {trusted-proxy: 10.0.0.0/8}
#   nodeSelector, tolerations and podAnnotations: as in any pod
# ingest, front, relay and gateway take serviceType. front and relay take tlsSecret, a Secret of type kubernetes.io/tls.
# memory is both the request and the limit, and sizes the caches. cpu is only a request.
catalog: {replicas: 5, cpu: 2, memory: 8Gi, storage: 200Gi}
ingest: {replicas: 2, cpu: 2, memory: 4Gi, storage: 100Gi}
# With no nodes, the chart installs only a relay or a gateway, for an index elsewhere.
node: {replicas: 3, cpu: 4, memory: 16Gi, storage: 500Gi}
front: {replicas: 0, cpu: 2, memory: 4Gi, storage: 20Gi}
relay: {replicas: 0, cpu: 1, memory: 2Gi}
gateway: {replicas: 0, cpu: 1, memory: 2Gi}
