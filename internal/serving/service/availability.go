package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

func newServingMachine(options Options) *servingstate.Machine {
	sources := servingstate.Sources{Clock: options.Clock, Liveness: options.Liveness, CheckCertificate: options.Permissions.CheckOwnCertificate}
	if options.Roster != nil {
		sources.Member = options.Roster.Member
	}
	return servingstate.NewMachine(sources)
}

// GetServingState returns what the node may answer now (I17).
func (s *Service) GetServingState() *servingstate.State {
	generation := s.vmCounter.GetGeneration()
	if generation != s.generation.Load() {
		s.InvalidateSafeTime()
		s.generation.Store(generation)
	}
	return s.serving.GetState()
}

// CheckServing returns the Refusal of the serving state.
func (s *Service) CheckServing() error { return s.GetServingState().Refusal }

// GetOutageDuration is that method of the serving state.
func (s *Service) GetOutageDuration() time.Duration {
	return s.GetServingState().GetOutageDuration(s.options.Clock)
}

// GetLivenessChangeChannel returns a channel that is closed when the node next becomes live or stale.
func (s *Service) GetLivenessChangeChannel() <-chan struct{} {
	return s.options.Liveness.GetChangeChannel()
}

// SetReplaced is servingstate.Machine.SetReplaced.
func (s *Service) SetReplaced(reason string) {
	s.serving.SetReplaced(reason)
	if reason != "" {
		s.dispatcher.notifyAll()
	}
}

// InvalidateSafeTime makes the node refuse until it has passed a new barrier. See servingstate.Machine.InvalidateSafeTime.
func (s *Service) InvalidateSafeTime() {
	if s.serving.HasPassedBarrier() {
		s.mirrors.ForgetLeases()
	}
	s.serving.InvalidateSafeTime()
	s.barriers.refreshRequested.Notify()
}

// WaitUntilStarted returns when the node is no longer starting, or after the timeout of ctx.
func (s *Service) WaitUntilStarted(ctx context.Context) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	for s.GetServingState().IsStarting() {
		if !clock.Sleep(ctx, barrierRetryDelay) {
			return
		}
	}
}

// isRecoverable reports whether the node refuses only because its data may be old. After the loss of
// a majority, a node that has restarted never passes a barrier, and may hold the only copy of saved writes.
func (s *Service) isRecoverable(serving *servingstate.State, options *ReadOptions) bool {
	return errors.Is(serving.Refusal, servingstate.ErrStalenessBound) ||
		options.isForBackup && errors.Is(serving.Refusal, servingstate.ErrStarting) && !s.options.Store.GetHead().ClusterID.IsZero()
}

// waitUntilReadable returns the serving state in which a read may begin.
func (s *Service) waitUntilReadable(ctx context.Context, options *ReadOptions) (*servingstate.State, error) {
	var registered <-chan struct{}
	for {
		serving := s.GetServingState()
		switch {
		case serving.MayBeginRead():
			return serving, s.checkClusterID(options.ClusterID)
		case s.isRecoverable(serving, options) && options.IgnoresStalenessBound && s.isAdministrator(ctx):
			if s.options.CheckRecoveryAccess != nil {
				if err := s.options.CheckRecoveryAccess(auth.GetClient(ctx)); err != nil {
					return nil, err
				}
			}
			return serving, s.checkClusterID(options.ClusterID)
		case serving.Refusal != nil:
			return nil, serving.Refusal
		case options.NoWait:
			return nil, errWouldWait
		case registered != nil:
			select {
			case <-registered:
			case <-time.After(HeartbeatInterval):
			case <-ctx.Done():
				return nil, fmt.Errorf("%w: %w", servingstate.ErrUnlisted, ctx.Err())
			}
		}
		registered = s.options.Roster.GetRegistrationChannel()
	}
}
