package voter

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	// shutdownHandoverTimeout bounds a graceful shutdown, since the other voters may be stopping too.
	shutdownHandoverTimeout = 2 * time.Second
	handoverPollInterval    = 10 * time.Millisecond
)

// Leave prepares a graceful shutdown. A writer hands over, so that no write is refused. Call it before Run's context ends.
func (v *Voter) Leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shutdownHandoverTimeout)
	defer cancel()
	for isPending := true; isPending && clock.Sleep(ctx, handoverPollInterval); {
		isPending = false
		v.runCycle(func(core *Core) {
			core.Stop()
			isPending = core.IsHandoverPending()
		})
	}
}

// HandOver calls consensus.StateMachine.HandOver.
func (v *Voter) HandOver(name string) (successorName string, epoch uint64, err error) {
	err = ErrNotRunning
	v.runCycle(func(core *Core) { successorName, epoch, err = core.HandOver(name) })
	return successorName, epoch, err
}

// ReplaceVoter calls consensus.StateMachine.ReplaceVoter.
func (v *Voter) ReplaceVoter(oldName string, replacement config.Slot) error {
	err := ErrNotRunning
	v.runCycle(func(core *Core) { err = core.ReplaceVoter(oldName, replacement) })
	return err
}

// ForceQuorum calls consensus.StateMachine.ForceQuorum.
func (v *Voter) ForceQuorum() (absentNames []string, epoch uint64, err error) {
	err = ErrNotRunning
	v.runCycle(func(core *Core) { absentNames, epoch, err = core.ForceQuorum() })
	return absentNames, epoch, err
}
