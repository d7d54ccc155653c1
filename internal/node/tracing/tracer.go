// Package tracing records OpenTelemetry spans for writes. It links only the API, so a program with an embedded replica gains no exporter.
package tracing

import (
	"context"
	"errors"
	"strings"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/metadata"

	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
)

const (
	scopeName                     = "github.com/dosmark/tidemark"
	traceParentKey, traceStateKey = "traceparent", "tracestate"
)

type writeTracer struct {
	tracer              trace.Tracer
	describeBottlenecks func() string
}

// NewWriteTracer adds the result of describeBottlenecks to each span. A span holds no key and no value. The result is nil if provider is.
func NewWriteTracer(provider trace.TracerProvider, describeBottlenecks func() string) service.WriteTracer {
	if provider == nil {
		return nil
	}
	return &writeTracer{tracer: provider.Tracer(scopeName), describeBottlenecks: describeBottlenecks}
}

func (t *writeTracer) StartWrite(ctx context.Context, caller service.TraceContext) (traceParent string, endSpan func(forward.Result)) {
	if caller.Parent == "" {
		caller.Parent = strings.Join(metadata.ValueFromIncomingContext(ctx, traceParentKey), ",")
		caller.State = strings.Join(metadata.ValueFromIncomingContext(ctx, traceStateKey), ",")
	}
	ctx, span := t.tracer.Start(parseContext(caller), "tidemark.write", trace.WithSpanKind(trace.SpanKindServer))
	if !span.IsRecording() {
		return "", nil
	}
	carrier := propagation.MapCarrier{}
	propagation.TraceContext{}.Inject(ctx, carrier)
	return carrier[traceParentKey], func(result forward.Result) {
		span.SetAttributes(attribute.String("tidemark.outcome", result.Outcome.String()), attribute.Int64("tidemark.cursor", int64(result.Cursor)))
		if bottlenecks := t.describeBottlenecks(); bottlenecks != "" {
			span.SetAttributes(attribute.String("tidemark.bottlenecks", bottlenecks))
		}
		if result.Err != nil && !errors.Is(result.Err, forward.ErrConditionFailed) {
			span.SetStatus(codes.Error, result.Outcome.String()) // The error's text can hold a key.
		}
		span.End()
	}
}

// NewSpanRecorder returns the recorder of a writer's stages, or nil if provider is nil.
func NewSpanRecorder(provider trace.TracerProvider) stage.SpanRecorder {
	if provider == nil {
		return nil
	}
	tracer := provider.Tracer(scopeName)
	return func(traceParent string, name stage.Stage, startTime, endTime time.Time) {
		ctx := parseContext(service.TraceContext{Parent: traceParent})
		if trace.SpanContextFromContext(ctx).IsValid() {
			_, span := tracer.Start(ctx, "tidemark."+string(name), trace.WithTimestamp(startTime))
			span.End(trace.WithTimestamp(endTime))
		}
	}
}

// parseContext ignores a malformed parent, as W3C Trace Context requires.
func parseContext(remote service.TraceContext) context.Context {
	if remote.Parent == "" {
		return context.Background()
	}
	return propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{traceParentKey: remote.Parent, traceStateKey: remote.State})
}
