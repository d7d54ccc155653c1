// Package monitoring serves a node's Prometheus metrics and health probes.
package monitoring

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/node/diagnosis"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
)

var (
	// pathBuckets suit durations that include a round trip between regions.
	pathBuckets = []float64{0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.3, 0.5, 1, 2.5, 10}
	// stageBuckets reach from 0.125 ms to 8 s.
	stageBuckets = prometheus.ExponentialBuckets(0.000125, 2, 17)
)

// Monitor counts a node's requests as they happen. Everything else is read from
// Sources at each scrape, and costs nothing in between.
type Monitor struct {
	// Diagnoser receives the same measurements of writes as the histograms.
	Diagnoser *diagnosis.Diagnoser

	registry         *prometheus.Registry
	callDurations    *prometheus.HistogramVec
	writeDurations   map[forward.Outcome]prometheus.Observer
	stageDurations   map[stage.Stage]prometheus.Observer
	batchedGets      prometheus.Counter
	schedulingDelays prometheus.Observer

	deliveryDurations, acknowledgementDurations *prometheus.HistogramVec
}

// New returns a Monitor with its own registry, so that one process can run several nodes.
func New(diagnoser *diagnosis.Diagnoser) *Monitor {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	m := &Monitor{
		Diagnoser: diagnoser,
		registry:  registry,
		callDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidemark_grpc_call_duration_seconds", Help: "Duration of unary gRPC calls.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 4, 9),
		}, []string{"method", "code"}),
		batchedGets: factory.NewCounter(prometheus.CounterOpts{
			Name: "tidemark_batched_gets_total", Help: "Keys answered on get streams, which the Go client uses.",
		}),
		schedulingDelays: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "tidemark_scheduling_delay_seconds", Help: "Time by which a periodic timer runs late, as it does while the process is short of CPU time.",
			Buckets: stageBuckets,
		}),
		deliveryDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidemark_voter_delivery_duration_seconds", Help: "On the writer, time from sending a batch until a voter reports its arrival.",
			Buckets: pathBuckets,
		}, []string{"voter"}),
		acknowledgementDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidemark_voter_ack_duration_seconds", Help: "On the writer, time from sending a batch until a voter reports that it is durable.",
			Buckets: pathBuckets,
		}, []string{"voter"}),
		writeDurations: map[forward.Outcome]prometheus.Observer{},
		stageDurations: map[stage.Stage]prometheus.Observer{},
	}
	writeDurations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tidemark_write_duration_seconds", Help: "Time from forwarding a write to its outcome, for every API.",
		Buckets: pathBuckets,
	}, []string{"outcome"})
	for _, outcome := range []forward.Outcome{forward.Saved, forward.Refused, forward.Unknown} {
		m.writeDurations[outcome] = writeDurations.WithLabelValues(outcome.String())
	}
	stageDurations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "tidemark_write_stage_duration_seconds", Help: "Time that writes spend in each stage on this node.",
		Buckets: stageBuckets,
	}, []string{"stage"})
	for _, name := range stage.All {
		m.stageDurations[name] = stageDurations.WithLabelValues(string(name))
	}
	registry.MustRegister(prometheus.CollectorFunc(m.collectBottlenecks))
	return m
}

// RecordStage is a stage.Recorder.
func (m *Monitor) RecordStage(name stage.Stage, duration time.Duration) {
	m.stageDurations[name].Observe(duration.Seconds())
	m.Diagnoser.RecordStage(name, duration)
}

// NewMetricsHandler returns the handler of /metrics. Call it once. It omits
// every metric in bytes for a caller that maySeeSizes rejects.
func (m *Monitor) NewMetricsHandler(sources Sources, maySeeSizes func(context.Context) bool) http.Handler {
	m.registry.MustRegister(sources)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		gatherer := prometheus.GathererFunc(m.registry.Gather)
		if !maySeeSizes(request.Context()) {
			gatherer = m.gatherWithoutSizes
		}
		promhttp.HandlerFor(gatherer, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	})
}

func (m *Monitor) gatherWithoutSizes() ([]*dto.MetricFamily, error) {
	families, err := m.registry.Gather()
	return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return strings.Contains(family.GetName(), "_bytes") }), err
}

// GetServerOptions returns the interceptors that count gRPC calls.
func (m *Monitor) GetServerOptions() []grpc.ServerOption {
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(m.measureCall), grpc.ChainStreamInterceptor(m.measureStream)}
}

func (m *Monitor) measureCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	start := time.Now()
	response, err := handler(ctx, request)
	m.callDurations.WithLabelValues(info.FullMethod, status.Code(err).String()).Observe(time.Since(start).Seconds())
	return response, err
}

// isNativeUnaryMethod has the methods that rpc.AddHeartbeats serves as streams.
var isNativeUnaryMethod = func() map[string]bool {
	names := map[string]bool{}
	for _, method := range api.Tidemark_ServiceDesc.Methods {
		names["/"+api.Tidemark_ServiceDesc.ServiceName+"/"+method.MethodName] = true
	}
	return names
}()

func (m *Monitor) measureStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if info.FullMethod == api.Tidemark_StreamGets_FullMethodName {
		stream = measuredGetStream{ServerStream: stream, keyCount: m.batchedGets}
	}
	if isNativeUnaryMethod[info.FullMethod] {
		callHandler := func(context.Context, any) (any, error) { return nil, handler(server, stream) }
		_, err := m.measureCall(stream.Context(), nil, &grpc.UnaryServerInfo{FullMethod: info.FullMethod}, callHandler)
		return err
	}
	return handler(server, stream)
}

type measuredGetStream struct {
	grpc.ServerStream
	keyCount prometheus.Counter
}

func (s measuredGetStream) SendMsg(message any) error {
	s.keyCount.Add(float64(len(message.(*api.GetResultBatch).Versions)))
	return s.ServerStream.SendMsg(message)
}

// MeasureWrites returns a forwarder that records the duration and outcome of each write.
func (m *Monitor) MeasureWrites(forwarder service.Forwarder) service.Forwarder {
	return measuredForwarder{Forwarder: forwarder, monitor: m}
}

type measuredForwarder struct {
	service.Forwarder
	monitor *Monitor
}

func (m *Monitor) recordWrite(outcome forward.Outcome, duration time.Duration) {
	m.writeDurations[outcome].Observe(duration.Seconds())
	m.Diagnoser.RecordWrite(duration, outcome == forward.Saved)
}

func (f measuredForwarder) Submit(request forward.Request, onResult func(forward.Result)) {
	start, monitor := time.Now(), f.monitor
	f.Forwarder.Submit(request, func(result forward.Result) {
		monitor.recordWrite(result.Outcome, time.Since(start))
		onResult(result)
	})
}

func (f measuredForwarder) Write(ctx context.Context, request forward.Request) forward.Result {
	start := time.Now()
	result := f.Forwarder.Write(ctx, request)
	f.monitor.recordWrite(result.Outcome, time.Since(start))
	return result
}
