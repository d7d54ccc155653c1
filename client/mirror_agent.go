package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/model/identity"
)

// maxAgentNameSize is the limit of api.AgentRegistration.Name.
const maxAgentNameSize = 255

// ErrNotRegistered means that the journal does not have the row of an agent yet, so its Mirror delivers nothing.
var ErrNotRegistered = mirror.ErrNotRegistered

var errNoAgent = errors.New("the mirror has no MirrorOptions.Agent")

// AgentOptions makes a Mirror an agent: one that passes its records on to consumers which cannot check a lease, such as a proxy.
//
// The journal lists an agent before its first read, and a confirmation of its keys waits for ReportActivation. The entry outlasts the
// process, so those confirmations fail while the agent is down, until it returns, calls Deregister, or an operator removes it.
// With AllowStale, an agent that cannot register within 2 s delivers anyway, and is covered once it has registered.
type AgentOptions struct {
	// Name is what results show. It has 1 to 255 bytes, and no control character.
	Name string
	// DirectoryID tells apart the agents that share Name and a certificate's name. Keep it across
	// a restart with the same consumers, whose registration then replaces the previous one.
	DirectoryID uint64
}

// validateFields accepts nil.
func (o *AgentOptions) validateFields() error {
	if o != nil && (o.Name == "" || len(o.Name) > maxAgentNameSize || !utf8.ValidString(o.Name) || strings.ContainsFunc(o.Name, unicode.IsControl)) {
		return fmt.Errorf("the agent's name is %.64q, expected 1 to %d bytes of UTF-8 without control characters", o.Name, maxAgentNameSize)
	}
	return nil
}

func (o *AgentOptions) convertOptions() *mirror.AgentOptions {
	if o == nil {
		return nil
	}
	secret := []byte(rand.Text())
	return &mirror.AgentOptions{Name: o.Name, DirectoryID: o.DirectoryID, ProcessID: identity.DeriveProcessID(secret), ProcessSecret: secret}
}

// MirrorPosition identifies a state of a Mirror. Within one cluster, Index orders the states.
type MirrorPosition struct {
	ClusterID     string
	Index, Cursor uint64
}

// GetPosition returns the position of v, or the zero value for the zero View.
func (v View) GetPosition() MirrorPosition {
	if v.state == nil {
		return MirrorPosition{}
	}
	return MirrorPosition{v.state.ClusterID, v.state.Index, v.state.Cursor}
}

// Activation is what the consumers of an agent enforce.
type Activation struct {
	// Position says that every consumer enforces the records of this position or of a later one, and never goes back.
	// The zero value says that this holds for no position.
	Position MirrorPosition
	// RejectedPosition, if set, is the latest state that a consumer has rejected. Confirmations fail without waiting until the records change again.
	RejectedPosition MirrorPosition
	// Problem says why a later state than Position is not active. Results and the status page show its first 300 bytes.
	Problem string
	// ConsumerCount is kept in the journal for the agent's next process. See GetRegisteredConsumerCount.
	ConsumerCount int
}

// ReportActivation replaces the agent's previous activation, also by an earlier one. It does not block.
// A position also stands for the later ones, until the records change. It does nothing without MirrorOptions.Agent.
func (m *Mirror) ReportActivation(activation Activation) {
	if !m.isAgent {
		return
	}
	const maxProblemSize = 1 << 10
	converted := mirror.Activation{
		Position: mirror.Position(activation.Position), RejectedPosition: mirror.Position(activation.RejectedPosition),
		Problem: strings.ToValidUTF8(activation.Problem[:min(len(activation.Problem), maxProblemSize)], "?"), ConsumerCount: uint32(max(activation.ConsumerCount, 0)),
	}
	m.runStep(func(now time.Duration) { m.machine.ReportActivation(converted, now) })
}

// GetRegisteredConsumerCount returns the latest Activation.ConsumerCount that the journal has saved for the agent, or 0. After
// a restart, it tells how many consumers may enforce an earlier state. It is 0 while an agent with AllowStale has not registered.
// If such a late registration finds more consumers than the agent has reported, no activation counts until this method has returned that number.
func (m *Mirror) GetRegisteredConsumerCount() int {
	if !m.isAgent {
		return 0
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int(m.machine.GetRegisteredConsumerCount())
}

// GetRegistration returns the MirrorPosition.Index at which the journal has saved the agent's latest registration, or 0.
// refusalReason is set while the latest attempt has been refused, which the Mirror repeats.
func (m *Mirror) GetRegistration() (index uint64, refusalReason string) {
	if !m.isAgent {
		return 0, ""
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.machine.GetRegistration()
}

// Deregister removes the agent from the journal. Call it only once no consumer enforces anything that the agent has delivered.
// It closes the Mirror in any case. After an error the entry may remain, and then expires.
func (m *Mirror) Deregister(ctx context.Context) error {
	if !m.isAgent {
		return errors.Join(errNoAgent, m.Close())
	}
	m.runStep(m.machine.Deregister)
	for ctx.Err() == nil {
		changed := m.changed.GetChannel()
		if m.state.Load().IsClosed() {
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	err := m.Close()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.machine.IsDeregistered() {
		return errors.Join(errors.New("no node has confirmed the removal of the agent"), ctx.Err(), err)
	}
	return err
}
