package etcd

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// GatewayPathPrefix starts the path of every route of NewGateway.
const GatewayPathPrefix = "/v3/"

// ListGatewayRoutes returns the method for each path of NewGateway, from the annotations of etcd's services.
func ListGatewayRoutes() map[string]protoreflect.MethodDescriptor {
	routes, services := map[string]protoreflect.MethodDescriptor{}, pb.File_rpc_proto.Services()
	for i := range services.Len() {
		for j := range services.Get(i).Methods().Len() {
			method := services.Get(i).Methods().Get(j)
			if rule := proto.GetExtension(method.Options(), annotations.E_Http).(*annotations.HttpRule); rule != nil {
				for _, binding := range slices.Concat(rule.AdditionalBindings, []*annotations.HttpRule{rule}) {
					routes[binding.GetPost()] = method
				}
			}
		}
	}
	return routes
}

// NewGateway returns etcd's JSON gateway. The context of each request must identify its caller.
func NewGateway(backend *service.Service, limiter *server.Limiter) (http.Handler, error) {
	// The default matcher drops Grpc-Metadata- headers. No metadata grants anything: the caller's identity is in the context.
	mux := runtime.NewServeMux(runtime.WithMarshalerOption(runtime.MIMEWildcard, server.GatewayMarshaler), server.WithTraceHeaders(runtime.LegacyHeaderMatcher))
	gateway, routes := server.Gateway{}, ListGatewayRoutes()
	Register(gateway, backend)
	for path, method := range routes {
		handler, err := gateway.NewHandler(mux, method)
		if err := cmp.Or(err, mux.HandlePath(http.MethodPost, path, handler)); err != nil {
			return nil, err
		}
	}
	handler := delayOutageErrors(mux, backend)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		method, exists := routes[request.URL.Path]
		isStreaming := exists && method.IsStreamingClient()
		if isStreaming { // The error only means that the protocol is always full duplex.
			_ = http.NewResponseController(writer).EnableFullDuplex()
		}
		if request.TLS != nil { // MemberList takes the scheme of its URLs from the peer.
			request = request.WithContext(peer.NewContext(request.Context(), &peer.Peer{AuthInfo: credentials.TLSInfo{State: *request.TLS}}))
		}
		if limiter.ServeCall(handler, isStreaming, writer, request) != nil {
			runtime.HTTPError(request.Context(), mux, server.GatewayMarshaler, writer, request, rpctypes.ErrGRPCRequestTooManyRequests)
		}
	}), nil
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
