package agent

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/opa"
)

// progress is what the agent has last reported to the cluster.
type progress struct {
	client.Activation
	// current is the position that it offers to its consumers.
	current     client.MirrorPosition
	recordCount uint64
}

// checkReady does not depend on the consumers, which may start only once the agent is ready.
func (a *Agent) checkReady() error {
	if _, err := a.localAPI.GetServingView(); err != nil {
		return err
	}
	if a.progress.Load().current.Cursor == 0 || a.files != nil && !a.files.HasFiles() {
		return errors.New("the agent has not delivered its records yet")
	}
	return nil
}

func (a *Agent) newMonitorMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /livez", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := a.checkReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	mux.Handle("GET /metrics", promhttp.HandlerFor(a.newRegistry(), promhttp.HandlerOpts{}))
	return mux
}

func (a *Agent) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	addGauge := func(name, help string, getValue func(*progress) uint64) {
		options := prometheus.GaugeOpts{Name: "tidemark_agent_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return float64(getValue(a.progress.Load())) }))
	}
	addFlag := func(name, help string, isSet func(*progress) bool) {
		addGauge(name, help, func(p *progress) uint64 {
			if isSet(p) {
				return 1
			}
			return 0
		})
	}
	addGauge("cursor", "The cursor that the agent offers to its consumers.", func(p *progress) uint64 { return p.current.Cursor })
	addGauge("activated_cursor", "The cursor that every consumer has activated, or 0.", func(p *progress) uint64 { return p.Position.Cursor })
	addGauge("records", "The number of the agent's records.", func(p *progress) uint64 { return p.recordCount })
	addGauge("opas", "The number of OPAs that the agent waits for.", func(p *progress) uint64 { return uint64(opa.GetExpectedCount(p.ConsumerCount)) })
	addFlag("rejected", "1 while a consumer or the agent rejects the records.", func(p *progress) bool { return p.RejectedPosition.Cursor != 0 })
	addFlag("ready", "1 while /readyz succeeds.", func(*progress) bool { return a.checkReady() == nil })
	addFlag("stale", "1 while reads are marked stale, or refused.", func(*progress) bool {
		view, err := a.localAPI.GetServingView()
		return err != nil || view.Stale
	})
	return registry
}
