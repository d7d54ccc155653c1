package monitoring

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dosmark/tidemark/internal/node/diagnosis"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

var bottlenecksDescription = prometheus.NewDesc("tidemark_bottlenecks",
	"Bottlenecks of each kind that this node has found in its own measurements. tidemark status describes them.", []string{"kind"}, nil)

// RecordSchedulingDelay records how late a timer of the process has run.
func (m *Monitor) RecordSchedulingDelay(delay time.Duration) {
	m.schedulingDelays.Observe(delay.Seconds())
}

// RecordDelivery implements voter.Monitor.
func (m *Monitor) RecordDelivery(voterName string, duration time.Duration) {
	m.deliveryDurations.WithLabelValues(voterName).Observe(duration.Seconds())
	m.Diagnoser.RecordDelivery(voterName, duration)
}

// RecordAcknowledgement implements voter.Monitor.
func (m *Monitor) RecordAcknowledgement(voterName string, duration time.Duration) {
	m.acknowledgementDurations.WithLabelValues(voterName).Observe(duration.Seconds())
}

// GetOwnDiagnosis implements voter.Monitor.
func (m *Monitor) GetOwnDiagnosis() *peerpb.Diagnosis { return m.Diagnoser.GetReport().Own }

// ObserveDiagnosis implements voter.Monitor.
func (m *Monitor) ObserveDiagnosis(voterName string, received *peerpb.Diagnosis) {
	m.Diagnoser.ObserveDiagnosis(voterName, received)
}

// DescribeBottlenecks implements voter.Monitor.
func (m *Monitor) DescribeBottlenecks() string { return m.Diagnoser.GetReport().DescribeBottlenecks() }

func (m *Monitor) collectBottlenecks(metrics chan<- prometheus.Metric) {
	counts := map[string]float64{}
	for _, bottleneck := range m.GetOwnDiagnosis().GetBottlenecks() {
		counts[bottleneck.Kind]++
	}
	for _, kind := range diagnosis.Kinds {
		metrics <- prometheus.MustNewConstMetric(bottlenecksDescription, prometheus.GaugeValue, counts[kind], kind)
	}
}
