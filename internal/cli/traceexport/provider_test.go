package traceexport

import (
	"context"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestExportNeedsSettings(t *testing.T) {
	endpoint := "http://" + testnode.ReserveAddress(t)
	for name, test := range map[string]struct {
		settings      map[string]string
		isExported    bool
		expectedError string
	}{
		"default":        {},
		"only a sampler": {settings: map[string]string{"OTEL_TRACES_SAMPLER": "always_on"}},
		"endpoint":       {settings: map[string]string{"OTEL_EXPORTER_OTLP_TRACES_ENDPOINT": endpoint}, isExported: true},
		"disabled":       {settings: map[string]string{"OTEL_EXPORTER_OTLP_ENDPOINT": endpoint, "OTEL_SDK_DISABLED": "TRUE"}},
		"none":           {settings: map[string]string{"OTEL_EXPORTER_OTLP_ENDPOINT": endpoint, "OTEL_TRACES_EXPORTER": "none"}},
		"other exporter": {settings: map[string]string{"OTEL_TRACES_EXPORTER": "zipkin"}, expectedError: "expected otlp or none"},
		"other protocol": {
			settings:      map[string]string{"OTEL_EXPORTER_OTLP_ENDPOINT": endpoint, "OTEL_EXPORTER_OTLP_PROTOCOL": "http/json"},
			expectedError: "expected http/protobuf or grpc",
		},
	} {
		t.Run(name, func(t *testing.T) {
			for key, value := range test.settings {
				t.Setenv(key, value)
			}
			provider, flushSpans, err := Start("node", "region", slog.Default())
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, test.isExported, provider != nil)
			flushSpans()
		})
	}
}

type grpcCollector struct {
	collectorpb.UnimplementedTraceServiceServer
	exports chan *collectorpb.ExportTraceServiceRequest
}

func (c grpcCollector) Export(_ context.Context, request *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	c.exports <- request
	return &collectorpb.ExportTraceServiceResponse{}, nil
}

func TestExportFollowsTheProtocolTheSamplerAndTheServiceName(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, collector := grpc.NewServer(), grpcCollector{exports: make(chan *collectorpb.ExportTraceServiceRequest, 1)}
	collectorpb.RegisterTraceServiceServer(server, collector)
	go func() { _ = server.Serve(listener) }() // It ends with Stop.
	defer server.Stop()
	for key, value := range map[string]string{
		"OTEL_EXPORTER_OTLP_ENDPOINT": "http://" + listener.Addr().String(), "OTEL_EXPORTER_OTLP_PROTOCOL": "grpc",
		"OTEL_TRACES_SAMPLER": "always_on", "OTEL_SERVICE_NAME": "policy-store", "OTEL_BSP_SCHEDULE_DELAY": "10",
	} {
		t.Setenv(key, value)
	}
	provider, flushSpans, err := Start("voter-1", "east", slog.Default())
	require.NoError(t, err)
	defer flushSpans()
	_, span := provider.Tracer("test").Start(t.Context(), "root")
	span.End()

	select {
	case export := <-collector.exports:
		attributes := map[string]string{}
		for _, attribute := range export.ResourceSpans[0].Resource.Attributes {
			attributes[attribute.Key] = attribute.Value.GetStringValue()
		}
		require.Subset(t, attributes, map[string]string{"service.name": "policy-store", "service.instance.id": "voter-1", "tidemark.region": "east"})
	case <-testnode.NewContext(t).Done():
		t.Fatal("no span has arrived")
	}
}
