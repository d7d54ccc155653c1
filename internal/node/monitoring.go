package node

import (
	"net/http"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node/monitoring"
	"github.com/dosmark/tidemark/internal/node/statuspage"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

// registerMonitoring adds the probes, the metrics and the status page to mux.
func (n *Node) registerMonitoring(mux *http.ServeMux) {
	sources := monitoring.Sources{
		GetService:       n.service.GetStatus,
		GetStore:         n.store.GetStats,
		GetReplication:   n.replica.GetStatus,
		GetPendingWrites: n.forwarder.GetPendingCount,
		Admission:        n.admission,
		Endpoint:         n.endpoint,
	}
	readiness := monitoring.NewReadinessHandler(n.service.GetStatus, n.settings.ReadyWhen == config.ReadyWhenComplete)
	if n.voter != nil {
		readiness = monitoring.RequireHistory(readiness, n.checkHistoryCopies)
		readiness = monitoring.RequireAllVoters(readiness, n.voter.ListUnreadyVoters)
		sources.ListMembers, sources.GetArchive = n.roster.ListMembers, n.archive.GetStats
		sources.ListAgents, sources.CheckResumeFile = n.roster.ListAgents, n.voter.CheckResumeFile
		sources.GetMissingVoters, sources.GetFlow = n.voter.ListMissingVoters, n.voter.GetFlowStatus
	}
	if n.credentials != nil {
		sources.GetSecurity = n.getSecurityMetrics
	}
	mux.HandleFunc("GET /livez", monitoring.ServeLiveness)
	mux.Handle("GET /readyz", readiness)
	mux.Handle("GET /metrics", n.requireRole(n.monitor.NewMetricsHandler(sources, n.service.MaySeeSizes), auth.Roles))
	mux.Handle("GET /{$}", n.requireRole(statuspage.NewHandler(n.identity.Name, n.replica.WalkFleet), []auth.Role{auth.RoleAdministrator}))
}
