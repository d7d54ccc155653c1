package test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/trace"
	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// spanCollector serves OTLP over HTTP.
type spanCollector struct {
	t     *testing.T
	mutex sync.Mutex
	spans map[trace.TraceID][]*tracepb.Span
}

func (c *spanCollector) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	var export collectorpb.ExportTraceServiceRequest
	body, err := io.ReadAll(request.Body)
	if err != nil || !assert.NoError(c.t, proto.Unmarshal(body, &export)) {
		return
	}
	assert.NotContains(c.t, string(body), "secret")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resource := range export.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				c.spans[trace.TraceID(span.TraceId)] = append(c.spans[trace.TraceID(span.TraceId)], span)
			}
		}
	}
}

// checkTrace requires one span under caller, and under that one for each stage on the writer.
func (c *spanCollector) checkTrace(caller trace.SpanContext) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	parentID, spans := caller.SpanID(), c.spans[caller.TraceID()]
	for _, name := range []string{"write", "order", "seal", "sync", "quorum"} {
		index := slices.IndexFunc(spans, func(span *tracepb.Span) bool {
			return span.Name == "tidemark."+name && trace.SpanID(span.ParentSpanId) == parentID
		})
		if index < 0 {
			return fmt.Errorf("no span %s is under %s: %v", name, parentID, spans)
		}
		span := spans[index]
		if name == "write" {
			parentID = trace.SpanID(span.SpanId)
		} else if name == "quorum" && time.Duration(span.EndTimeUnixNano-span.StartTimeUnixNano) < 70*time.Millisecond {
			return fmt.Errorf("the quorum's span is shorter than the simulated round trip: %v", span)
		}
	}
	return nil
}

func newCallerSpan(flags trace.TraceFlags) trace.SpanContext {
	settings := trace.SpanContextConfig{TraceFlags: flags}
	rand.Read(settings.TraceID[:])
	rand.Read(settings.SpanID[:])
	return trace.NewSpanContext(settings)
}

func formatTraceParent(span trace.SpanContext) string {
	return fmt.Sprintf("00-%s-%s-%s", span.TraceID(), span.SpanID(), span.TraceFlags())
}

func TestWritesContinueTheCallersTraceInEveryAPI(t *testing.T) {
	collector := &spanCollector{t: t, spans: map[trace.TraceID][]*tracepb.Span{}}
	server := httptest.NewServer(collector)
	t.Cleanup(server.Close)
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", server.URL)
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "50")
	s := startSerialCluster(t, devcluster.Options{})
	replica := s.getNode("sa-east-replica-1")

	goClient, err := client.New(client.Options{Endpoints: []string{replica.Address}})
	require.NoError(t, err)
	defer goClient.Close()
	connection, err := s.getNetwork().Connect(replica.Address)
	require.NoError(t, err)
	defer connection.Close()
	etcdClient := testnode.ConnectEtcdClient(t, replica.Address)
	withMetadata := func(caller trace.SpanContext) context.Context {
		return metadata.AppendToOutgoingContext(s.newContext(), "traceparent", formatTraceParent(caller))
	}
	postJSON := func(caller trace.SpanContext, path, body string) error {
		request, err := http.NewRequestWithContext(s.newContext(), http.MethodPost, "http://"+replica.HTTPAddress+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header = http.Header{"Content-Type": {"application/json"}, "Traceparent": {formatTraceParent(caller)}}
		response, err := http.DefaultClient.Do(request)
		if err == nil && response.Body.Close() == nil && response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", path, response.Status)
		}
		return err
	}
	writers := map[string]func(caller trace.SpanContext) error{
		"Go client": func(caller trace.SpanContext) error {
			_, err := goClient.Put(trace.ContextWithSpanContext(s.newContext(), caller), "secret", []byte("secret"))
			return err
		},
		"native gRPC": func(caller trace.SpanContext) error {
			_, err := api.NewTidemarkClient(connection).Put(withMetadata(caller), &api.PutRequest{Key: []byte("secret")})
			return err
		},
		"etcd gRPC": func(caller trace.SpanContext) error {
			_, err := etcdClient.Put(withMetadata(caller), "secret", "secret")
			return err
		},
		"native HTTP": func(caller trace.SpanContext) error { return postJSON(caller, "/v1/put", `{"key": "secret"}`) },
		"etcd HTTP":   func(caller trace.SpanContext) error { return postJSON(caller, "/v3/kv/put", `{"key": "c2VjcmV0"}`) },
	}

	// The writes are concurrent, so that those of different traces share the client's stream and the messages to the writer.
	var sampled []trace.SpanContext
	waitForSuccess(t, func() error {
		epoch := s.getStatus(replica.Name).Epoch
		var writes errgroup.Group
		for _, write := range writers {
			// The last has a malformed traceparent.
			callers := []trace.SpanContext{newCallerSpan(trace.FlagsSampled), newCallerSpan(trace.FlagsSampled), newCallerSpan(0), {}}
			sampled = append(sampled, callers[:2]...)
			for _, caller := range callers {
				writes.Go(func() error { return write(caller) })
			}
		}
		err := writes.Wait()
		if _, laterErr := goClient.Put(s.newContext(), "later", nil); laterErr != nil || s.getStatus(replica.Name).Epoch != epoch {
			return errors.Join(laterErr, errors.New("the writer has changed, and may have dropped spans"))
		}
		return err
	})
	for _, caller := range sampled[len(sampled)-2*len(writers):] {
		waitForSuccess(t, func() error { return collector.checkTrace(caller) })
	}
	collector.mutex.Lock()
	defer collector.mutex.Unlock()
	for traceID, spans := range collector.spans {
		require.True(t, slices.ContainsFunc(sampled, func(caller trace.SpanContext) bool { return caller.TraceID() == traceID }), "unsampled spans: %v", spans)
	}
}
