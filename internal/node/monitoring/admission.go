package monitoring

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

// addAdmission puts each pool's name into its metric names, since the pools differ in their units.
func (m metricSink) addAdmission(controller *admission.Controller) {
	m.addGauge("admission_transit_bytes", "Unread requests and unsent responses of clients.", float64(controller.Transit.GetSize()))
	m.addGauge("admission_replica_transit_bytes", "Connections, calls and messages of replicas.", float64(controller.ReplicaTransit.GetSize()))
	for _, pool := range controller.GetReports() {
		prefix := "admission_" + strings.ToLower(strings.ReplaceAll(pool.Name, " ", "_"))
		m.addGauge(prefix+"_limit", "Limit on the "+pool.Name+" of all clients.", float64(pool.Capacity))
		m.addGauge(prefix+"_used", "The "+pool.Name+" of all clients.", float64(pool.UsedCount))
		m.addGauge(prefix+"_queued", "Requests that wait at the limit on "+pool.Name+".", float64(pool.WaiterCount))
		for _, usage := range pool.Clients {
			addMetric := func(suffix, help string, valueType prometheus.ValueType, value int64) {
				description := prometheus.NewDesc("tidemark_"+prefix+suffix, help+", for the heaviest clients.", []string{"client"}, nil)
				m <- prometheus.MustNewConstMetric(description, valueType, float64(value), strings.ToValidUTF8(string(usage.Client), "?"))
			}
			addMetric("_held", "The "+pool.Name+" that a client holds", prometheus.GaugeValue, usage.HeldCount)
			addMetric("_granted_total", "The "+pool.Name+" that a client was granted", prometheus.CounterValue, usage.GrantedCount)
			addMetric("_refusals_total", "Requests refused at the limit on "+pool.Name, prometheus.CounterValue, usage.RefusalCount)
		}
	}
}
