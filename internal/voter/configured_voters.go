package voter

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

const configurationReloadInterval = time.Second

// getConfiguredVoters returns the voters of the latest valid version of the configuration file.
func (v *Voter) getConfiguredVoters() []config.Slot {
	if reloaded := v.reloadedVoters.Load(); reloaded != nil {
		return *reloaded
	}
	return v.options.Config.Voters
}

// runConfigurationReload keeps getConfiguredVoters current. It ignores a file that is invalid, or is that of another voter.
func (v *Voter) runConfigurationReload(ctx context.Context) {
	initial := v.options.Config
	for initial.Path != "" && clock.Sleep(ctx, configurationReloadInterval) {
		current, err := config.LoadVoter(initial.Path)
		if err == nil && current.Cluster == initial.Cluster && current.Name == initial.Name && config.ValidateSlots(current.Voters) == nil {
			v.reloadedVoters.Store(&current.Voters)
		}
	}
}
