package service

import (
	"context"

	"github.com/dosmark/tidemark/internal/serving/forward"
)

// TraceContext holds the values of the W3C headers traceparent and tracestate, unchecked.
type TraceContext struct{ Parent, State string }

// WriteTracer records a span for a write.
type WriteTracer interface {
	// StartWrite continues caller or, if that is empty, the trace in the gRPC metadata of ctx.
	// It returns the new span's traceparent and a function that does not block, or zero values if the write is not sampled.
	StartWrite(ctx context.Context, caller TraceContext) (traceParent string, endSpan func(forward.Result))
}

// startSpan returns nil unless request is traced.
func (s *Service) startSpan(ctx context.Context, request *WriteRequest) (endSpan func(forward.Result)) {
	if s.options.Tracer != nil && request.Transaction != nil {
		request.TraceParent, endSpan = s.options.Tracer.StartWrite(ctx, request.CallerTrace)
	}
	return endSpan
}
