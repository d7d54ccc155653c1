package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
)

var (
	flowRateDescription = prometheus.NewDesc("tidemark_flow_limit_bytes_per_second",
		"Uncompressed bytes per second to which the writer paces writes for each reason; 0 without a limit.", []string{"reason"}, nil)
	flowWaitDescription = prometheus.NewDesc("tidemark_flow_wait_seconds_total",
		"Time for which the writer has held back a request for each reason.", []string{"reason"}, nil)
)

func (m metricSink) addFlow(status flowlimit.Status) {
	for reason := range flowlimit.ReasonCount {
		m <- prometheus.MustNewConstMetric(flowWaitDescription, prometheus.CounterValue, status.WaitDurations[reason].Seconds(), reason.String())
		if reason != flowlimit.Window {
			m <- prometheus.MustNewConstMetric(flowRateDescription, prometheus.GaugeValue, status.Rates[reason], reason.String())
		}
	}
}
