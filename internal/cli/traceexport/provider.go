// Package traceexport sends a node's spans to an OTLP collector, as the standard OTEL_* environment variables say.
package traceexport

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"
	"golang.org/x/time/rate"

	"github.com/dosmark/tidemark/internal/platform/version"
)

const (
	// flushTimeout bounds the time by which an unreachable collector delays the end of the process.
	flushTimeout     = 2 * time.Second
	errorLogInterval = time.Minute
)

// Start returns a nil provider unless the environment asks for an export: tracing gives each sampled write five spans, and needs a
// collector. Turn it on to see Tidemark in the callers' traces; see journal/slow-write-diagnosis.md. flushSpans ends the export.
func Start(nodeName, region string, logger *slog.Logger) (_ trace.TracerProvider, flushSpans func(), _ error) {
	exporter, err := newExporter()
	if exporter == nil || err != nil {
		return nil, func() {}, err
	}
	errorLog := &rate.Sometimes{Interval: errorLogInterval}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) {
		errorLog.Do(func() { logger.Warn("cannot export traces", "error", err) })
	}))
	// The environment comes last, so that it overrides these.
	identity, err := resource.New(context.Background(), resource.WithAttributes(
		attribute.String("service.name", "tidemark"), attribute.String("service.version", version.Get()),
		attribute.String("service.instance.id", nodeName), attribute.String("tidemark.region", region),
	), resource.WithFromEnv())
	if err != nil {
		return nil, nil, fmt.Errorf("OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	options := []sdktrace.TracerProviderOption{sdktrace.WithBatcher(exporter), sdktrace.WithResource(identity)}
	if os.Getenv("OTEL_TRACES_SAMPLER") == "" { // The SDK's default would also trace every write that has no trace.
		options = append(options, sdktrace.WithSampler(sdktrace.ParentBased(sdktrace.NeverSample())))
	}
	provider := sdktrace.NewTracerProvider(options...)
	return provider, func() {
		ctx, cancel := context.WithTimeout(context.Background(), flushTimeout)
		defer cancel()
		if err := provider.Shutdown(ctx); err != nil {
			otel.Handle(err)
		}
	}, nil
}

// newExporter returns nil if none is configured. The exporters read their other settings themselves, and connect later.
func newExporter() (sdktrace.SpanExporter, error) {
	name := strings.ToLower(os.Getenv("OTEL_TRACES_EXPORTER"))
	switch {
	case strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true"), name == "none", name == "" && getOTLPSetting("ENDPOINT") == "":
		return nil, nil
	case name != "" && name != "otlp":
		return nil, fmt.Errorf("OTEL_TRACES_EXPORTER is %q; expected otlp or none", name)
	}
	switch protocol := strings.ToLower(getOTLPSetting("PROTOCOL")); protocol {
	case "", "http/protobuf":
		return otlptracehttp.New(context.Background())
	case "grpc":
		return otlptracegrpc.New(context.Background())
	default:
		return nil, fmt.Errorf("OTEL_EXPORTER_OTLP_PROTOCOL or OTEL_EXPORTER_OTLP_TRACES_PROTOCOL is %q; expected http/protobuf or grpc", protocol)
	}
}

func getOTLPSetting(name string) string {
	return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name))
}
