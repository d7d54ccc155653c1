package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	maxFillDelay = 15 * time.Second
	// maxTrimmedRoundCount allows for a load balancer, behind which each round can reach another node.
	maxTrimmedRoundCount = 64
)

// gap is the batches after afterIndex through lastIndex, which the backup lacks.
type gap struct {
	afterIndex, lastIndex uint64
	// snapshot or object holds the position at afterIndex. Both are zero if nothing does.
	snapshot manifest
	object   journalObject
}

// listGaps returns the missing batches from the oldest snapshot through endIndex. No gap extends beyond a snapshot,
// so no object that fills one keeps purged text beyond that snapshot.
func (c *catalog) listGaps(endIndex uint64) (gaps []gap) {
	var index uint64
	for number, snapshot := range c.snapshots {
		lastIndex := endIndex
		if number+1 < len(c.snapshots) {
			lastIndex = min(endIndex, c.snapshots[number+1].Position.Index)
		}
		for index = max(index, snapshot.Position.Index); index < lastIndex; {
			if _, index = c.findChain(index); index >= lastIndex {
				break
			}
			gapEnd := lastIndex
			if next := sort.Search(len(c.journal), func(i int) bool { return c.journal[i].firstIndex > index }); next < len(c.journal) {
				gapEnd = min(gapEnd, c.journal[next].firstIndex-1)
			}
			gaps, index = append(gaps, c.newGap(index, gapEnd)), gapEnd
		}
	}
	return gaps
}

func (c *catalog) newGap(afterIndex, lastIndex uint64) gap {
	g := gap{afterIndex: afterIndex, lastIndex: lastIndex}
	if i := slices.IndexFunc(c.snapshots, func(snapshot manifest) bool { return snapshot.Position.Index == afterIndex }); i >= 0 {
		g.snapshot = c.snapshots[i]
	} else if i := slices.IndexFunc(c.journal, func(o journalObject) bool { return o.firstIndex <= afterIndex && afterIndex <= o.lastIndex }); i >= 0 {
		g.object = c.journal[i]
	}
	return g
}

// recordGaps sets the gaps to fill, and the metrics of what cannot be restored.
func (a *auditor) recordGaps(c *catalog, storedIndex uint64) {
	a.gaps = c.listGaps(storedIndex)
	for object := range a.damagedJournal { // The same batches give the same name, so the new object replaces this one.
		a.gaps = append(a.gaps, c.newGap(object.firstIndex-1, object.lastIndex))
	}
	slices.SortFunc(a.gaps, func(x, y gap) int { return cmp.Compare(x.afterIndex, y.afterIndex) })
	var gapTime time.Time
	if len(a.gaps) > 0 {
		gapTime = time.Now()
		lastIndex := a.gaps[len(a.gaps)-1].lastIndex
		if i := slices.IndexFunc(c.snapshots, func(snapshot manifest) bool { return snapshot.Position.Index >= lastIndex }); i >= 0 {
			gapTime = c.snapshots[i].UploadTime
		}
	}
	damagedCount := len(c.damagedManifests) + len(a.damagedJournal)
	for _, snapshot := range c.snapshots {
		if !c.isWhole(snapshot) {
			damagedCount++
		}
	}
	a.fillTime, a.fillDelay = time.Time{}, 0
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.status.GapCount, a.status.GapTime, a.status.DamagedCount = len(a.gaps), gapTime, damagedCount
}

// fillGaps asks for each gap until it is filled, or until every endpoint has repeatedly said that it lacks the batches.
func (a *auditor) fillGaps(ctx context.Context) {
	if time.Now().Before(a.fillTime) {
		return
	}
	a.gaps = slices.DeleteFunc(a.gaps, func(g gap) bool {
		if g.afterIndex <= a.trimmedIndex || g.snapshot.UploadID == 0 && g.object.lastIndex == 0 {
			return true
		}
		result := a.fillGap(ctx, g)
		if result.trimmedCount >= a.options.EndpointCount {
			a.trimmedRoundCounts[g.afterIndex]++
		}
		switch {
		case result.err == nil:
			a.options.Logger.Info("filled a gap in the journal", "first_index", g.afterIndex+1, "last_index", g.lastIndex)
			a.needsListing.Store(true)
			return true
		case a.trimmedRoundCounts[g.afterIndex] >= maxTrimmedRoundCount:
			a.options.Logger.Warn("no endpoint has the batches of a gap, so its cursors cannot be restored", "first_index", g.afterIndex+1, "last_index", g.lastIndex)
			a.trimmedIndex = g.afterIndex
			a.needsListing.Store(true) // An earlier attempt may have filled the gap's start.
			return true
		}
		a.options.Logger.Debug("a gap in the journal is not filled yet", "first_index", g.afterIndex+1, "error", rpc.DescribeError(result.err))
		return false
	})
	a.fillDelay = min(max(2*a.fillDelay, minRetryDelay), maxFillDelay)
	a.fillTime = time.Now().Add(a.fillDelay)
}

var errGapFilled = errors.New("the gap is filled")

func (a *auditor) fillGap(ctx context.Context, g gap) roundResult {
	position := g.snapshot.Position
	if g.object.lastIndex != 0 {
		batches, err := a.repository.readBatches(ctx, g.object, a.clusterID)
		if err != nil {
			return roundResult{err: err}
		}
		position = batches[g.afterIndex-g.object.firstIndex].GetPosition()
	}
	result := a.callEndpoints(ctx, func(source backup.Source) error {
		var pending pendingObject
		received := position
		return source.StreamJournal(ctx, received, func(response *api.StreamJournalResponse) error {
			packed, err := packResponse(response, &received)
			if err != nil {
				return err
			}
			return a.addToGap(ctx, g, &position, &pending, packed.batches)
		})
	})
	if errors.Is(result.err, errGapFilled) {
		result.err = nil
	}
	return result
}

// addToGap advances position with each object that it stores, and returns errGapFilled after the last one.
func (a *auditor) addToGap(ctx context.Context, g gap, position *batch.Position, pending *pendingObject, batches []batch.Batch) error {
	for _, next := range batches {
		pending.appendBatch(next)
		if next.GetIndex() < g.lastIndex && pending.unpackedSize < maxObjectSize {
			continue
		}
		if err := a.repository.writeJournalObject(ctx, position.Index+1, pending); err != nil {
			return fmt.Errorf("store the batches after index %d: %w", position.Index, err)
		}
		if *position, *pending = pending.last, (pendingObject{}); position.Index == g.lastIndex {
			return errGapFilled
		}
	}
	return nil
}
