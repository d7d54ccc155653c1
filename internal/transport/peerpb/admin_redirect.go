package peerpb

import (
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// NewAdminRedirect returns the addresses of the voters in membership, the writer's first. membership may be nil.
func NewAdminRedirect(membership *batch.Membership) *AdminRedirect {
	redirect := new(AdminRedirect)
	if membership != nil {
		for _, member := range slices.Concat(membership.Voters[membership.Writer:], membership.Voters[:membership.Writer]) {
			redirect.Addresses = append(redirect.Addresses, member.Address)
		}
	}
	return redirect
}
