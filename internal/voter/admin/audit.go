package admin

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/audit"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// getAuditTrail returns the retained entries to an administrator.
func getAuditTrail(caller identity.Client, cluster batch.Cluster) (*peerpb.Policy, error) {
	if caller.Role != identity.RoleAdministrator {
		return nil, status.Errorf(codes.PermissionDenied, "%v may not read the audit trail", caller)
	}
	return &peerpb.Policy{AuditEntries: audit.ListValues(cluster.State), HasGrantRows: cluster.GetFeatures().HasGrantRows}, nil
}
