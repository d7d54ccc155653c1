package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// DefaultMirrorMemory is the default of MirrorOptions.MaxMemory.
	DefaultMirrorMemory = 1 << 30
	// MaxMirrorPrefixCount is the greatest length of MirrorOptions.Prefixes.
	MaxMirrorPrefixCount = 5000
)

// The errors of a Mirror's reads, to test for with errors.Is. None of them says that a key is absent.
// A Mirror keeps trying until it is closed, and answers again once the cause has ended.
var (
	// ErrLeaseExpired means that no node has shown for 5 s that the Mirror is current. It also
	// matches ErrClusterChanged if the endpoints belong to an unrelated cluster.
	ErrLeaseExpired = mirror.ErrLeaseExpired
	// ErrStalenessBound means that the Mirror may be further behind than the cluster's max-staleness for a key.
	ErrStalenessBound = mirror.ErrStalenessBound
	// ErrTTLUnknown means that the TTL of a key may or may not have passed.
	ErrTTLUnknown = mirror.ErrTTLUnknown
	// ErrNotMirrored means that the read covers a key outside MirrorOptions.Prefixes.
	ErrNotMirrored = mirror.ErrNotMirrored
	// ErrPermissionDenied means that the certificate has no grant for one of the prefixes. It fails the reads of all of them.
	ErrPermissionDenied = mirror.ErrPermissionDenied
	// ErrMemoryLimit means that the records exceed MirrorOptions.MaxMemory.
	ErrMemoryLimit = mirror.ErrMemoryLimit
)

var errZeroView = errors.New("the View is the zero value, which no successful call returns")

// MirrorOptions configures a Mirror. Only Endpoints and Prefixes are required.
type MirrorOptions struct {
	// Endpoints lists the host:port addresses of nodes, in order of preference.
	// The Mirror moves to a random replica in the region of the one that answers.
	Endpoints []string
	// TLS, if set, secures every connection.
	TLS *tls.Config
	// Prefixes selects the keys. The prefixes may overlap, and "" selects every key.
	Prefixes []string
	// AllowStale makes the Mirror answer, with the stale mark, for however long it is cut off, and lets it
	// start from a node that is cut off. It takes no lease, so no confirmation waits for it or covers it.
	AllowStale bool
	// MaxMemory limits the bytes of the records, which count their key, their value and 200 bytes each. The default
	// is DefaultMirrorMemory. During a catch-up, the Mirror holds both the old and the new value of each changed key.
	MaxMemory int64
	// ClusterID, if set, is the only cluster that the Mirror accepts. By default it adopts the cluster of
	// the first node, and later a cluster that was restored from it, which changes Header.ClusterID.
	ClusterID string
	// UseOnlyEndpoints keeps the Mirror from connecting to other addresses than Endpoints.
	UseOnlyEndpoints bool
	// Agent, if set, makes confirmations wait for the consumers to which the caller passes the records.
	Agent *AgentOptions
}

func (o *MirrorOptions) validateFields() error {
	if len(o.Prefixes) == 0 || len(o.Prefixes) > MaxMirrorPrefixCount {
		return fmt.Errorf("%d prefixes are configured, expected 1 to %d", len(o.Prefixes), MaxMirrorPrefixCount)
	}
	for _, prefix := range o.Prefixes {
		if len(prefix) > kv.MaxKeySize {
			return fmt.Errorf("a prefix has %d bytes; the limit is %d", len(prefix), kv.MaxKeySize)
		}
	}
	if o.MaxMemory < 0 {
		return fmt.Errorf("MaxMemory is %d, expected a positive number of bytes or 0 for the default", o.MaxMemory)
	}
	return cmp.Or(o.Agent.validateFields(), validateEndpoints(o.Endpoints))
}

// Mirror is a replica of some prefixes in this process's memory. It is safe for concurrent use.
//
//   - Each read shows the saved state of the prefixes at one cursor, and cursors never decrease.
//   - Once a confirmation of a write has succeeded, no read shows the state before that write.
//   - Reads are marked stale within 2 s of an outage, and are refused after 5 s, unless AllowStale is set.
type Mirror struct {
	state atomic.Pointer[mirror.State]
	// changed is broadcast after each store to state.
	changed syncutil.Signal
	isAgent bool

	// mutex guards machine, timer and host. No read takes it.
	mutex   sync.Mutex
	machine *mirror.Machine
	timer   *time.Timer
	host    mirrorHost
}

// OpenMirror returns a Mirror that answers reads. ctx bounds only the wait for that. It fails without waiting for ErrPermissionDenied,
// ErrMemoryLimit, ErrClusterChanged, and for errors.ErrUnsupported from a cluster before format version 4.
func OpenMirror(ctx context.Context, options MirrorOptions) (*Mirror, error) {
	if err := options.validateFields(); err != nil {
		return nil, err
	}
	m := &Mirror{isAgent: options.Agent != nil}
	m.host = mirrorHost{
		mirror: m, tlsConfig: options.TLS, calls: map[mirror.StreamID]*subscribeCall{},
		endpoints: slices.Clone(options.Endpoints), dialedEndpoints: map[string]bool{},
	}
	m.machine = mirror.NewMachine(mirror.Options{
		Endpoints: options.Endpoints, Prefixes: options.Prefixes, ClusterID: options.ClusterID, MaxMemory: cmp.Or(options.MaxMemory, DefaultMirrorMemory),
		AllowStale: options.AllowStale, UseOnlyEndpoints: options.UseOnlyEndpoints, Agent: options.Agent.convertOptions(),
		Host: &m.host, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	})
	m.runStep(m.machine.Tick)
	if _, err := m.WaitForCursor(ctx, 0); err != nil {
		return nil, errors.Join(fmt.Errorf("open the mirror: %w", err), m.Close())
	}
	return m, nil
}

// Close makes every later read fail with ErrClosed. It surrenders the lease, so that no confirmation waits for its end.
func (m *Mirror) Close() error {
	m.runStep(m.machine.Close)
	m.host.receivers.Wait()
	return nil
}

// runStep passes one input to the machine, and schedules its next tick.
func (m *Mirror) runStep(step func(now time.Duration)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	step(clock.System{}.GetElapsed())
	delay := m.machine.GetDeadline() - clock.System{}.GetElapsed()
	switch {
	case m.timer == nil:
		m.timer = time.AfterFunc(delay, func() { m.runStep(m.machine.Tick) })
	case m.state.Load().IsClosed():
		m.timer.Stop()
	default:
		m.timer.Reset(delay)
	}
}
