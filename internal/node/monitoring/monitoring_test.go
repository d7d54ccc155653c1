package monitoring

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
	"github.com/dosmark/tidemark/internal/node/diagnosis"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func serveGet(handler http.Handler, target string) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, target, nil))
	return response
}

func TestReadiness(t *testing.T) {
	for name, test := range map[string]struct {
		status                    service.Status
		serving, complete, strict bool
	}{
		"starting":     {status: service.Status{}},
		"copying":      {status: service.Status{IsServing: true}, serving: true},
		"stale":        {service.Status{IsServing: true, IsComplete: true, Header: service.Header{StaleReason: "no quorum"}}, true, true, false},
		"not admitted": {service.Status{IsServing: true, IsComplete: true, NodeInfo: service.NodeInfo{IsVoter: true}}, true, true, false},
		"full disk":    {status: service.Status{IsServing: true, IsComplete: true, NodeInfo: service.NodeInfo{DiskError: syscall.ENOSPC}}},
		"recovered":    {service.Status{IsServing: true, IsComplete: true}, true, true, true},
	} {
		isReady := func(mustBeComplete bool, target string) bool {
			return serveGet(NewReadinessHandler(func() service.Status { return test.status }, mustBeComplete), target).Code == http.StatusOK
		}
		require.Equal(t, test.serving, isReady(false, "/readyz"), name)
		require.Equal(t, test.complete, isReady(true, "/readyz"), name)
		require.Equal(t, test.strict, isReady(false, "/readyz?strict"), name)
	}
}

type refusingForwarder struct{ service.Forwarder }

func (refusingForwarder) Write(context.Context, forward.Request) forward.Result {
	return forward.Result{Outcome: forward.Refused}
}

func TestMetricsCoverTheManual(t *testing.T) {
	monitor := New(diagnosis.New("a", slog.Default()))
	monitor.RecordDelivery("b", time.Second)
	monitor.RecordAcknowledgement("b", time.Second)
	monitor.MeasureWrites(refusingForwarder{}).Write(t.Context(), forward.Request{})
	monitor.callDurations.WithLabelValues("/tidemark.v1.Tidemark/Get", "OK").Observe(0)
	metrics := serveGet(monitor.NewMetricsHandler(Sources{
		Endpoint:         datagram.NewEndpoint(nil),
		GetService:       func() service.Status { return service.Status{NodeInfo: service.NodeInfo{IsVoter: true}} },
		GetStore:         func() store.Stats { return store.Stats{} },
		GetReplication:   func() replica.Status { return replica.Status{} },
		Admission:        admission.NewController(admission.Limits{}, slog.Default()),
		GetArchive:       func() archive.Stats { return archive.Stats{} },
		GetFlow:          func() flowlimit.Status { return flowlimit.Status{} },
		GetPendingWrites: func() int { return 0 },
		ListMembers: func() *peerpb.ListMembersResponse {
			return &peerpb.ListMembersResponse{Members: []*peerpb.FleetMember{{Entry: &peerpb.RosterEntry{Region: "east"}}}}
		},
		ListAgents:       func() *peerpb.FleetAgents { return &peerpb.FleetAgents{StateCounts: map[string]uint64{"live": 0}} },
		CheckResumeFile:  func() error { return nil },
		GetMissingVoters: func() []string { return []string{"a", "b"} },
		GetSecurity:      func() Security { return Security{CertificateExpiry: time.Now()} },
	}, func(context.Context) bool { return true }), "/metrics").Body.String()

	require.Contains(t, metrics, `tidemark_write_duration_seconds_count{outcome="refused"} 1`)
	require.Contains(t, metrics, "tidemark_voters_missing 2")
	content, err := os.ReadFile("../../../docs/monitoring.md")
	require.NoError(t, err)
	names := regexp.MustCompile(`tidemark_\w+`).FindAllString(string(content), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Regexp(t, `(?m)^(# TYPE )?`+name+`[ {]`, metrics)
	}
}

func TestFleetMetricsCountSilentExpiredAndBlockingMembers(t *testing.T) {
	const waitTimeout = 15 * time.Second
	entry := &peerpb.RosterEntry{Region: "east"}
	fleet := &peerpb.ListMembersResponse{
		Members: []*peerpb.FleetMember{{Entry: entry}, {Entry: entry, SilenceNanos: int64(waitTimeout)}, {Entry: entry, SilenceNanos: int64(time.Minute)}},
		Expired: []*peerpb.FleetMember{{Entry: entry}, {Entry: &peerpb.RosterEntry{Region: "east", MergedCount: 10}, LacksBound: true}},
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) { metricSink(metrics).addFleet(fleet, waitTimeout) }))
	metrics := serveGet(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}), "/metrics").Body.String()
	for _, expected := range []string{
		"members 3", "silent_members 2", "longest_silence_seconds 60",
		`region_expired_members{member_region="east"} 11`, `region_blocking_members{member_region="east"} 12`,
	} {
		require.Contains(t, metrics, "tidemark_fleet_"+expected+"\n")
	}
}
