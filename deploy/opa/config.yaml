# The configuration of an OPA that an agent feeds; see docs/agents-opa.md.
services:
  tidemark:
    url: http://127.0.0.1:7471/opa
bundles:
  tidemark:
    service: tidemark
    polling:
      long_polling_timeout_seconds: 30
      # max_delay_seconds also limits OPA's backoff while the agent restarts.
      min_delay_seconds: 1
      max_delay_seconds: 1
status:
  service: tidemark
