# docs/operate/containers.md is the guide.

# The text of bank.toml. Give it with `--set-file bank=bank.toml`. The chart sets every folder and listener in it, and the cosigner's
# address.
bank: ""

image:
  # Where you have pushed the image that `make dist` builds.
  repository: epochal
  # By default it is the chart's appVersion.
  tag: ""
  pullSecrets: []

# The node and its cosigner never have the same value of this label. Name a label of your own if two hosts can share a hypervisor or a SAN.
apartBy: kubernetes.io/hostname
# Refuses to evict the node or the cosigner, since only you can tell when the network can spare them. Delete their pods yourself.
blockDrains: true

cosigner:
  storage: {size: 1Gi, class: ""}
  resources:
    requests: {cpu: "1", memory: 128Mi}
  nodeSelector: {}
  tolerations: []

node:
  # docs/operate/sizing.md says what your load needs.
  storage: {size: 500Gi, class: ""}
  resources:
    requests: {cpu: "2", memory: 4Gi}
  nodeSelector: {}
  tolerations: []
  # Other banks, and your own gateways, must reach this at the node's `address` in bank.toml.
  service: {type: LoadBalancer, annotations: {}}
  # More variables, such as an archive's credentials.
  env: []

gateway:
  # More than one needs a `store` in PostgreSQL.
  replicas: 1
  storage: {size: 50Gi, class: ""}
  resources:
    requests: {cpu: "1", memory: 1Gi}
  nodeSelector: {}
  tolerations: []
  service: {type: ClusterIP, annotations: {}}
  env: []
