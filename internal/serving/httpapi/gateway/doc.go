// Package gateway is the HTTP routing that grpc-gateway generates from
// api/tidemark.proto and routes.yaml.
package gateway

//go:generate sh -c "cd ../../../.. && buf generate --template internal/serving/httpapi/gateway/buf.gen.yaml"
