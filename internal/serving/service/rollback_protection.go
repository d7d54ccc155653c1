package service

import (
	"fmt"
	"strings"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// DescribeRollbackProtection says whether I16 holds, and otherwise how to gain it. It is empty until the node has joined a cluster.
func (s *Service) DescribeRollbackProtection() string {
	head := s.options.Store.GetHead()
	return describeRollbackProtection(head.Membership, head.GetFeatures())
}

func describeRollbackProtection(membership *batch.Membership, features batch.Features) string {
	switch {
	case membership == nil:
		return ""
	case membership.IsChanging():
		return "undecided while the voters change"
	case config.HasRollbackTolerance(len(membership.Voters)) && features.HasHashedReports:
		return "one reverted voter loses no saved write"
	}
	var remedies []string
	if !features.HasHashedReports {
		remedies = append(remedies, "tidemark admin upgrade")
	}
	if !config.HasRollbackTolerance(len(membership.Voters)) {
		remedies = append(remedies, "tidemark admin add-voter or set-voters, for six voters as 2+2+2 or four in four regions")
	}
	return fmt.Sprintf("none: one reverted voter of these %d can lose saved writes; run %s", len(membership.Voters), strings.Join(remedies, ", and then "))
}
