package service

import (
	"context"
	"math"
	"time"

	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// The hub pauses between two steps, so that one message and one wakeup carry more changes. The pause grows with the mirrors.
	minStepInterval       = time.Millisecond
	stepIntervalPerMirror = time.Microsecond
	maxStepInterval       = 10 * time.Millisecond
	// These are the intervals that mirroring.Hub.Advance asks for.
	activeHubInterval = 100 * time.Millisecond
	idleHubInterval   = time.Second
	// moveTimeout is how long a stopping node waits after it has asked its last mirror to move.
	moveTimeout      = 2 * time.Second
	movePollInterval = 10 * time.Millisecond
)

// standaloneLessor is that of a node without a fleet, where no confirmation exists.
type standaloneLessor struct{}

func (standaloneLessor) ObserveHead(*store.Head, bool, uint64, time.Duration) roster.LessorState {
	return roster.LessorState{Round: math.MaxUint64}
}

func (s *Service) newMirrorHub() *mirroring.Hub {
	options := mirroring.Options{
		NodeName: s.options.NodeName,
		Store:    s.options.Store, Clock: s.options.Clock, TTLClock: s.options.TTLClock,
		GetServingState: s.GetServingState, GetSafeTime: s.serving.GetSafeTime,
		Notify: s.mirrorsChanged.Notify, MaxBacklogSize: admission.ScaleLimit(mirroring.DefaultMaxBacklogSize),
		StartTask: func(task func()) { go task() },
	}
	if s.options.Permissions != nil {
		options.GetPolicy = s.options.Permissions.GetPolicy
	}
	if s.options.Roster != nil {
		options.Lessor = s.options.Roster.Lessor
	} else {
		options.Lessor, options.GetSafeTime = standaloneLessor{}, s.getStandaloneSafeTime
	}
	return mirroring.NewHub(options)
}

func (s *Service) getStandaloneSafeTime() time.Duration {
	if !s.GetServingState().IsLive() {
		return servingstate.NoSafeTime
	}
	return s.options.Clock.GetElapsed()
}

// runMirrors advances the hub, and passes its position to the roster, until ctx ends.
func (s *Service) runMirrors(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var reported *peerpb.LessorPosition
	var reportedHost *peerpb.HostPosition
	for ctx.Err() == nil {
		storeChanged, livenessChanged := s.options.Store.GetChangeChannel(), s.options.Liveness.GetChangeChannel()
		position, isActive := s.mirrors.Advance()
		hostPosition, hasAgents := s.agents.Advance(s.mirrors.GetStep())
		if hostPosition != reportedHost {
			reportedHost = hostPosition
			s.options.Roster.ReportHostPosition(hostPosition)
		}
		if position != reported {
			reported = position
			s.options.Roster.ReportLessorPosition(position)
		}
		if isActive || hasAgents {
			timer.Reset(activeHubInterval)
			time.Sleep(min(minStepInterval+time.Duration(s.mirrors.GetStats().StreamCount)*stepIntervalPerMirror, maxStepInterval))
		} else {
			timer.Reset(idleHubInterval)
			storeChanged, livenessChanged = nil, nil
		}
		select {
		case <-storeChanged:
		case <-livenessChanged:
		case <-s.mirrorsChanged:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

// MoveMirrors refuses new mirrors for good, and asks the others to move. It returns when they have, or after a few seconds.
func (s *Service) MoveMirrors(ctx context.Context, reason string) {
	ctx, cancel := context.WithTimeout(ctx, s.mirrors.BeginDrain(reason)+moveTimeout)
	defer cancel()
	for s.mirrors.GetStats().StreamCount > 0 && ctx.Err() == nil {
		clock.Sleep(ctx, movePollInterval)
	}
}
