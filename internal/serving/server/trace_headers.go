package server

import (
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
)

// WithTraceHeaders makes a gateway pass the headers of W3C Trace Context on as gRPC metadata, beside those that matchOther accepts.
func WithTraceHeaders(matchOther runtime.HeaderMatcherFunc) runtime.ServeMuxOption {
	return runtime.WithIncomingHeaderMatcher(func(header string) (string, bool) {
		if strings.EqualFold(header, "traceparent") || strings.EqualFold(header, "tracestate") {
			return header, true
		}
		return matchOther(header)
	})
}
