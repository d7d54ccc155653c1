version: v2
inputs:
  - {directory: ., paths: [api]}
plugins:
  - local: protoc-gen-grpc-gateway
    out: internal/serving/httpapi/gateway
    opt:
      - standalone=true
      - module=github.com/dosmark/tidemark/api
      - Mapi/tidemark.proto=github.com/dosmark/tidemark/api;gateway
      - grpc_api_configuration=internal/serving/httpapi/gateway/routes.yaml
