package node

import (
	"context"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	archiveReportInterval  = 100 * time.Millisecond
	listedCoverageInterval = time.Second
)

// runArchive runs a voter's archive until ctx ends.
func (n *Node) runArchive(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { n.archive.RunCopies(ctx, n.history.ListSources) })
	tasks.Go(func() { n.archive.RunScrubs(ctx) })
	tasks.Go(func() {
		for clock.Sleep(ctx, archiveReportInterval) {
			n.reportArchiveState()
		}
	})
	tasks.Go(func() {
		for clock.Sleep(ctx, listedCoverageInterval) {
			n.voter.UpdateListedCoverage(ctx, n.history.FetchCoverage)
		}
	})
	tasks.Go(func() { n.archiveBacklog.Run(ctx, n.history) })
	n.archive.Run(ctx)
	tasks.Wait()
}

// reportArchiveState tells the other voters what the archive lacks, so that the writer retires no disk too early.
func (n *Node) reportArchiveState() {
	stats := n.archive.GetStats()
	n.voter.SetArchiveState(stats.HasPendingCopy, stats.HasUnfitOffer, stats.Coverage)
}

func (n *Node) checkHistoryCopies() error { return n.archive.GetStats().CheckCopies() }

func (n *Node) verifyArchive(ctx context.Context) (damagedFileCount int) {
	return n.archive.VerifyFiles(ctx)
}
