package voter

import (
	"context"
	"os"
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

// runConfigurationReload keeps getConfiguredVoters and the preferred region current. It ignores a file that is invalid,
// is that of another voter, or is not regular: a pipe can be read only once.
func (v *Voter) runConfigurationReload(ctx context.Context) {
	initial := v.options.Config
	preferredRegion := initial.PreferredWriterRegion
	for initial.Path != "" && clock.Sleep(ctx, configurationReloadInterval) {
		if info, err := os.Stat(initial.Path); err == nil && info.Mode().IsRegular() {
			current, err := config.LoadVoter(initial.Path)
			if err == nil && current.Cluster == initial.Cluster && current.Name == initial.Name && current.ValidateVoters() == nil {
				v.reloadedVoters.Store(&current.Voters)
				preferredRegion = current.PreferredWriterRegion
			}
		}
		// In each iteration, because a new incarnation begins with the initial value.
		v.runCycle(func(core *Core) { core.machine.SetPreferredRegion(preferredRegion) })
	}
}
