image: registry.example.com/tidemark:latest
cluster: production
voterAddresses:
  us-east: [us-east-1.example.com:7460, us-east-2.example.com:7460]
  us-west: [us-west-1.example.com:7460, us-west-2.example.com:7460]
  eu-west: [eu-west-1.example.com:7460, eu-west-2.example.com:7460]
voter:
  settings: preferred_writer_region = "us-east"
  storage: {size: 100Gi} # For 30 GB of data, and the default history.
monitoring: {enabled: true}
agent:
  enabled: true
  prefixes: [access/]
  extraArgs: [--opa-count=1]
  # Add the containers that query OPA.
  containers:
    - name: opa
      image: openpolicyagent/opa:1.22.4
      args:
        - run
        - --server
        - --skip-version-check
        - --addr=127.0.0.1:8181
        - --set=services.tidemark.url=http://127.0.0.1:7471/opa
        - --set=status.service=tidemark
        - --set=bundles.tidemark.service=tidemark
        - --set=bundles.tidemark.polling.long_polling_timeout_seconds=30
        - --set=bundles.tidemark.polling.min_delay_seconds=1
        - --set=bundles.tidemark.polling.max_delay_seconds=1
      securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
