package monitoring

import "time"

// Security is the state of a node's certificates and permissions.
type Security struct {
	CertificateExpiry              time.Time
	CertificateLifetime            time.Duration
	HasReloadFailed, IsFileIgnored bool
	DeniedCount, ChangeCount       int64
}

func (m metricSink) addSecurity(security Security) {
	m.addGauge("certificate_expiry_timestamp_seconds", "When the first certificate in the node's chain expires, the CA's included.", float64(security.CertificateExpiry.Unix()))
	m.addGauge("certificate_lifetime_seconds", "The length of the validity period of the certificate that expires first.", security.CertificateLifetime.Seconds())
	m.addFlag("security_reload_failed", "1 if the node cannot use its certificate, key, CA or permissions file as it is on disk.", security.HasReloadFailed)
	m.addFlag("permissions_file_ignored", "1 if the node's permissions file differs from the grants in the journal, which are in force.", security.IsFileIgnored)
	m.addCounter("denied_calls_total", "Calls and forwarded writes that the node has denied.", security.DeniedCount)
	m.addCounter("permission_changes_total", "Changes of the grants or revocations that the node has seen. It looks twice a second.", security.ChangeCount)
}
