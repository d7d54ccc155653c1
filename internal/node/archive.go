package node

import (
	"context"
	"sync"
)

// runArchive runs a voter's archive until ctx ends.
func (n *Node) runArchive(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { n.archive.RunCopies(ctx, n.history.ListSources) })
	tasks.Go(func() { n.archive.RunScrubs(ctx) })
	tasks.Go(func() { n.voter.ReportHistoryCopies(ctx, n.archive.HasPendingCopy) })
	tasks.Go(func() { n.archiveBacklog.Run(ctx, n.history) })
	n.archive.Run(ctx)
	tasks.Wait()
}

func (n *Node) verifyArchive(ctx context.Context) (damagedFileCount int) {
	return n.archive.VerifyFiles(ctx)
}
