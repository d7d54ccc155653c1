package replica

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// diskFault names the store's disk to the liveness tracker.
	diskFault         = "store disk"
	diskCheckInterval = 200 * time.Millisecond
	// addressCheckInterval separates the probes of a replica's own address, until one succeeds.
	addressCheckInterval = 5 * time.Second
)

// monitorDisk marks the node stale from the store's first failed write, long before its memory is full and batches stop.
func (n *Replicator) monitorDisk(ctx context.Context) {
	for ; ctx.Err() == nil; clock.SleepUntilTick(ctx, diskCheckInterval) {
		if err := n.options.Store.GetDiskError(); err != nil {
			n.options.Liveness.SetFault(diskFault, "storage failure: "+n.self.Name+" cannot store batches: "+err.Error())
		} else {
			n.options.Liveness.ClearFault(diskFault)
		}
	}
}

// checkOwnAddress tells the operator of an advertised address that accepts no connections. It decides
// nothing, because some networks keep a host from reaching its own external address.
func (n *Replicator) checkOwnAddress(ctx context.Context) {
	defer n.addressError.Store(nil)
	for ; ctx.Err() == nil && !n.children.HasChildren(); clock.Sleep(ctx, addressCheckInterval) {
		_, err := n.probePeer(ctx, n.self, &peerpb.ProbeRequest{})
		if err == nil || ctx.Err() != nil {
			return
		}
		if n.addressError.Swap(&err) == nil {
			n.options.Logger.Warn("the advertised address accepts no connection, so this replica can feed no other", "error", err)
		}
	}
}
