package bench

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	metricsTimeout     = 5 * time.Second
	writtenBytesMetric = "tidemark_store_written_bytes_total"
	archiveGapMetric   = "tidemark_archive_gap_cursors"
)

// costSample is the state of one node at a time.
type costSample struct {
	usage Usage
	// savedCount is the number of saved writes of the whole run.
	savedCount int64
	// metrics is empty for a peer, and for a node that did not answer.
	metrics map[string]float64
}

// fetchMetrics returns the sum over all labels of each counter and gauge of a Tidemark node, or nothing if it does not answer.
func (n Endpoint) fetchMetrics(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
	defer cancel()
	content, _ := n.fetchPath(ctx, "/metrics")
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, _ := parser.TextToMetricFamilies(bytes.NewReader(content))
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return values
}

func (r *Run) sampleCosts(ctx context.Context, nodes []Endpoint) []costSample {
	samples := make([]costSample, len(nodes))
	var requests sync.WaitGroup
	for index, node := range nodes {
		requests.Go(func() {
			sample := &samples[index]
			if node.HTTPAddress != "" {
				sample.metrics = node.fetchMetrics(ctx)
			}
			sample.usage, _ = SampleUsage(node.PID) // A node on another machine has none.
			sample.savedCount = r.Ledger.GetSavedCount()
		})
	}
	requests.Wait()
	return samples
}

// trackCosts runs measure, and reports what the saved writes cost meanwhile. Each figure is that of the worst
// initial node of its role. A link is measured as all that a follower without clients receives.
func (r *Run) trackCosts(ctx context.Context, measure func() error) error {
	writer, err := r.Cluster.GetWriter(ctx)
	if err != nil {
		return err
	}
	nodes := r.listProcesses()
	before := r.sampleCosts(ctx, nodes)
	if err := measure(); err != nil {
		return err
	}
	var names []string
	worst := map[string]float64{}
	recordCost := func(name string, value float64) {
		if value < 0 || math.IsNaN(value) || math.IsInf(value, 0) {
			return
		}
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
		worst[name] = max(worst[name], value)
	}
	for index, last := range r.sampleCosts(ctx, nodes) {
		first, role := before[index], r.getRole(nodes[index], writer)
		savedCount := float64(last.savedCount - first.savedCount)
		if !last.usage.SampledAt.IsZero() {
			recordCost(role+"_cores", last.usage.GetCoresSince(first.usage))
			if role == "follower" && !r.isGateway(nodes[index]) {
				recordCost("link_bytes_per_write", (last.usage.ReceivedMB-first.usage.ReceivedMB)*1e6/savedCount)
			}
		}
		if len(first.metrics) > 0 && len(last.metrics) > 0 {
			recordCost(role+"_store_bytes_per_write", (last.metrics[writtenBytesMetric]-first.metrics[writtenBytesMetric])/savedCount)
			recordCost("archive_gap_cursors", last.metrics[archiveGapMetric])
		}
	}
	for _, name := range names {
		r.Report.AddFigure(name, worst[name])
	}
	return nil
}

func (r *Run) getRole(node, writer Endpoint) string {
	switch {
	case node.Name == generatorName:
		return "generator"
	case node.Name == emulatorName:
		return "emulator"
	case node.Name == writer.Name:
		return "writer"
	case node.IsVoter:
		return "follower"
	case r.isGateway(node):
		return "gateway"
	default:
		return "replica"
	}
}
