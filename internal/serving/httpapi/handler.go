// Package httpapi serves the native API as HTTP/JSON. The POST routes are generated
// from its protobuf definitions and call the gRPC implementation in process.
package httpapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	spb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/httpapi/gateway"
	"github.com/dosmark/tidemark/internal/serving/native"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// PathPrefix starts the path of every route.
const PathPrefix = "/v1/"

const watchPath = PathPrefix + "watch"

// Backend is the native API of a node or of an agent.
type Backend interface {
	api.TidemarkServer
	// RunWatch is as in native.Server.
	RunWatch(context.Context, *api.WatchRequest, native.EventFormats, func(*api.Header, service.Update) error) error
}

// NewHandler returns the handler for PathPrefix. Serve it behind RejectBrowserRequests.
func NewHandler(backend Backend, limiter *server.Limiter) (http.Handler, error) {
	mux := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, jsonMarshaler{}),
		runtime.WithForwardResponseOption(writeResponse),
		runtime.WithForwardResponseRewriter(omitWritten),
		runtime.WithDisablePathLengthFallback(),
		server.WithTraceHeaders(runtime.DefaultHeaderMatcher),
	)
	if err := gateway.RegisterTidemarkHandlerServer(context.Background(), mux, backend); err != nil {
		return nil, err
	}
	err := errors.Join(
		mux.HandlePath(http.MethodGet, watchPath, newWatchHandler(mux, backend)),
		addQueryRoute(mux, "get", backend.Get),
		addQueryRoute(mux, "multi-get", backend.MultiGet),
		addQueryRoute(mux, "list", backend.List),
		addQueryRoute(mux, "history", backend.ListHistory),
		addQueryRoute(mux, "plan-revert", backend.PlanRevert),
		addQueryRoute(mux, "status", backend.GetStatus),
	)
	if err != nil {
		return nil, err
	}
	return http.MaxBytesHandler(handler{mux: mux, limiter: limiter}, server.MaxBodySize), nil
}

type handler struct {
	mux     *runtime.ServeMux
	limiter *server.Limiter
}

func (h handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	refuseRequest := func(code codes.Code, format string, arguments ...any) {
		runtime.HTTPError(request.Context(), h.mux, jsonMarshaler{}, writer, request, status.Errorf(code, format, arguments...))
	}
	switch {
	case request.Method == http.MethodPost && request.URL.RawQuery != "": // The gateway would ignore ?if_version=7.
		refuseRequest(codes.InvalidArgument, "a POST takes no query parameters; put them in the JSON body")
	case request.ContentLength > server.MaxBodySize:
		refuseRequest(codes.InvalidArgument, "request body has %d bytes; the limit is %d", request.ContentLength, server.MaxBodySize)
	default:
		ctx := auth.WithIdentity(request.Context(), auth.GetConnectionIdentity(request.TLS))
		if err := h.limiter.ServeCall(h.mux, request.URL.Path == watchPath, writer, request.WithContext(ctx)); err != nil {
			WriteOverloadResponse(writer, request, err)
		}
	}
}

// omitWritten keeps the mux from encoding a response again, as a whole. The mux also passes it the body of an error.
func omitWritten(_ context.Context, message proto.Message) (any, error) {
	if failure, isError := message.(*spb.Status); isError {
		return failure, nil
	}
	return nil, nil
}

// writeResponse gives a write that was not saved an HTTP error status, so
// that a caller who checks only the status cannot mistake it for a success.
func writeResponse(_ context.Context, writer http.ResponseWriter, message proto.Message) error {
	if response, isWrite := message.(*api.WriteResponse); isWrite {
		writer.WriteHeader(getWriteStatus(response))
	} else if confirmation, isWait := message.(*api.FleetConfirmation); isWait && !confirmation.Confirmed {
		writer.WriteHeader(http.StatusGatewayTimeout)
	}
	_ = writeLine(writer, message) // It fails only if the client has gone.
	return nil
}

// getWriteStatus returns 4xx exactly for refused writes, and 5xx exactly for unknown outcomes.
func getWriteStatus(response *api.WriteResponse) int {
	switch response.Outcome {
	case api.Outcome_OUTCOME_SAVED:
		if response.Fleet != nil && !response.Fleet.Confirmed {
			return http.StatusAccepted
		}
		return http.StatusOK
	case api.Outcome_OUTCOME_UNKNOWN:
		return http.StatusGatewayTimeout
	}
	switch response.Code {
	case api.WriteCode_WRITE_CODE_CONDITION_FAILED:
		return http.StatusPreconditionFailed
	case api.WriteCode_WRITE_CODE_INVALID, api.WriteCode_WRITE_CODE_SCHEMA_VIOLATED:
		return http.StatusBadRequest
	case api.WriteCode_WRITE_CODE_PERMISSION_DENIED:
		return http.StatusForbidden
	case api.WriteCode_WRITE_CODE_OVERLOADED:
		return http.StatusTooManyRequests
	default:
		return http.StatusConflict
	}
}
