package transport

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// limitedLookupTimeout exceeds the 5 s of a failover between name servers.
	limitedLookupTimeout = 6 * time.Second
	lookupPollInterval   = 50 * time.Millisecond
)

// poolLookups lets the steps of a command share one timeout for each lookup.
type poolLookups struct {
	// pending maps an address to its *pendingLookup.
	pending   sync.Map
	isLimited atomic.Bool
}

type pendingLookup struct {
	startTime time.Time
	done      chan struct{}
}

// LimitLookups applies limitedLookupTimeout to WaitForLookup. A command calls it once it has reached a node.
func (p *Pool) LimitLookups() { p.lookups.isLimited.Store(true) }

// WaitForLookup is rpc.Dialer.WaitForLookup. It returns at once if the network has another dialer.
// It fails only after LimitLookups, for a lookup that outlasts limitedLookupTimeout. The dial reports any other failure.
func (p *Pool) WaitForLookup(ctx context.Context, address string) error {
	dialer, cachesLookups := p.network.Dialer.(*rpc.Dialer)
	if !cachesLookups {
		return nil
	}
	entry, isRunning := p.lookups.pending.LoadOrStore(address, &pendingLookup{time.Now(), make(chan struct{})})
	lookup := entry.(*pendingLookup)
	if !isRunning {
		go func() {
			dialer.WaitForLookup(context.WithoutCancel(ctx), address)
			p.lookups.pending.Delete(address)
			close(lookup.done)
		}()
	}
	for !p.lookups.isLimited.Load() || time.Since(lookup.startTime) < limitedLookupTimeout {
		select {
		case <-lookup.done:
			return nil
		case <-ctx.Done():
			return nil
		case <-time.After(lookupPollInterval):
		}
	}
	return fmt.Errorf("lookup %s: no answer within %v", address, limitedLookupTimeout)
}
