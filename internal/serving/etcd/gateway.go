package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// GatewayPathPrefix starts the path of every route of NewGateway.
const GatewayPathPrefix = "/v3/"

// maxObjectCount bounds the memory of a decoded body, as wire.CheckFields does for protobuf.
const maxObjectCount = 1 << 17

var streamingPaths = []string{"/v3/watch", "/v3/lease/keepalive"}

// NewGateway returns etcd's JSON gateway. The context of each request must identify its caller.
func NewGateway(backend *service.Service, limiter *server.Limiter) (http.Handler, error) {
	marshaler := &runtime.JSONPb{
		MarshalOptions:   protojson.MarshalOptions{UseProtoNames: true},
		UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
	}
	mux, connection, ctx := runtime.NewServeMux(runtime.WithMarshalerOption(runtime.MIMEWildcard, marshaler)), server.LocalConnection{}, context.Background()
	Register(connection, backend)
	err := errors.Join(
		gw.RegisterKVHandlerClient(ctx, mux, pb.NewKVClient(connection)),
		gw.RegisterWatchHandlerClient(ctx, mux, pb.NewWatchClient(connection)),
		gw.RegisterLeaseHandlerClient(ctx, mux, pb.NewLeaseClient(connection)),
		gw.RegisterClusterHandlerClient(ctx, mux, pb.NewClusterClient(connection)),
		gw.RegisterMaintenanceHandlerClient(ctx, mux, pb.NewMaintenanceClient(connection)),
		gw.RegisterAuthHandlerClient(ctx, mux, pb.NewAuthClient(connection)),
	)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Body = &objectCountingBody{ReadCloser: http.MaxBytesReader(writer, request.Body, server.MaxBodySize)}
		isStreaming := slices.Contains(streamingPaths, request.URL.Path)
		if isStreaming { // The error only means that the protocol is always full duplex.
			_ = http.NewResponseController(writer).EnableFullDuplex()
		}
		if limiter.ServeCall(mux, isStreaming, writer, request) != nil {
			runtime.HTTPError(request.Context(), mux, marshaler, writer, request, rpctypes.ErrGRPCRequestTooManyRequests)
		}
	}), err
}

// objectCountingBody counts braces. Keys and values are in base64, which has none.
type objectCountingBody struct {
	io.ReadCloser
	objectCount int
}

func (b *objectCountingBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if b.objectCount += bytes.Count(buffer[:size], []byte("{")); b.objectCount > maxObjectCount {
		return 0, fmt.Errorf("request has more than %d objects", maxObjectCount)
	}
	return size, err
}

// RegisterProbes adds etcd's /version and /health to mux.
func RegisterProbes(mux *http.ServeMux, backend *service.Service) {
	mux.HandleFunc("GET /version", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, map[string]string{"etcdserver": reportedVersion, "etcdcluster": reportedVersion})
	})
	mux.HandleFunc("GET /health", func(writer http.ResponseWriter, request *http.Request) {
		var reason string
		if err := backend.CheckServing(); err != nil {
			reason = err.Error()
		} else if request.URL.Query().Get("serializable") != "true" {
			reason = backend.GetHeader().StaleReason
		}
		code := http.StatusOK
		if reason != "" {
			code = http.StatusServiceUnavailable
		}
		writeJSON(writer, code, map[string]string{"health": fmt.Sprint(reason == ""), "reason": reason})
	})
}

func writeJSON(writer http.ResponseWriter, code int, object map[string]string) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(code)
	_ = json.NewEncoder(writer).Encode(object) // It fails only if the client has gone.
}
