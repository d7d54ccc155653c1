package continuous

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
)

// abandonedUploadAge is the time since its last part after which an upload without a manifest is deleted.
const abandonedUploadAge = time.Hour

// deleteExpiredObjects deletes what precedes the oldest snapshot that must stay, after it has verified that one.
// If the newest state is not restorable, it takes a snapshot instead. storedIndex is the end of the follower's journal.
func (m *maintenance) deleteExpiredObjects(ctx context.Context, latestPurge purge, storedIndex uint64) error {
	c, err := m.repository.loadCatalog(ctx)
	if err != nil {
		return err
	}
	kept := c.selectKeptSnapshots(time.Now().Add(-m.options.Retention), latestPurge, storedIndex)
	if len(kept) == 0 || !c.isRestorable(kept[len(kept)-1], storedIndex) {
		return m.takeSnapshot(ctx, m.getSnapshot(), "an object of the newest snapshot or of its journal is missing")
	}
	manifests, others := c.listExpiredObjects(kept)
	if len(manifests)+len(others) == 0 {
		return nil
	}
	if err := m.verifyOnce(ctx, kept[0]); err != nil {
		return err
	}
	if err := m.checkOwnership(ctx); err != nil {
		return err
	}
	for _, names := range [][]string{manifests, others} { // In this order, no manifest outlives an object that it needs.
		deletions, ctx := errgroup.WithContext(ctx)
		deletions.SetLimit(transferCount)
		for _, name := range names {
			deletions.Go(func() error { return m.repository.DeleteObject(ctx, name) })
		}
		if err := deletions.Wait(); err != nil {
			return err
		}
	}
	m.options.Logger.Info("deleted expired objects", "count", len(manifests)+len(others), "oldest_cursor", kept[0].Position.Cursor)
	return nil
}

// isRestorable reports whether the listing has every part of snapshot, and its journal through index.
func (c *catalog) isRestorable(snapshot manifest, index uint64) bool {
	_, endIndex := c.findChain(snapshot.Position.Index)
	return endIndex >= index && int64(len(c.uploads[snapshot.UploadID]))*partSize >= snapshot.Size
}

// selectKeptSnapshots returns the snapshots without purged text, from the newest one that precedes both expiry and storedIndex.
func (c *catalog) selectKeptSnapshots(expiry time.Time, latestPurge purge, storedIndex uint64) []manifest {
	kept := slices.DeleteFunc(slices.Clone(c.snapshots), func(snapshot manifest) bool { return !latestPurge.isErasedIn(snapshot) })
	for len(kept) > 1 && kept[1].UploadTime.Before(expiry) && kept[1].Position.Index <= storedIndex {
		kept = kept[1:]
	}
	return kept
}

// listExpiredObjects returns the names of the objects that no restore from kept needs.
func (c *catalog) listExpiredObjects(kept []manifest) (manifests, others []string) {
	manifests = slices.Collect(maps.Keys(c.corruptManifests))
	isKept := map[uint64]bool{} // It has the upload ID of every manifest.
	for _, snapshot := range c.snapshots {
		isKept[snapshot.UploadID] = slices.Contains(kept, snapshot)
		if !isKept[snapshot.UploadID] {
			manifests = append(manifests, snapshot.getName())
		}
	}
	isRecent := func(part objectstore.Object) bool {
		return c.newestTime.Sub(part.ModificationTime) < abandonedUploadAge
	}
	for uploadID, parts := range c.uploads {
		isNeeded, hasManifest := isKept[uploadID]
		isInProgress := !hasManifest && uploadID != 0 && slices.ContainsFunc(parts, isRecent)
		for _, part := range parts {
			if !isNeeded && !isInProgress && (uploadID != 0 || !isRecent(part)) {
				others = append(others, part.Name)
			}
		}
	}
	for _, object := range c.journal {
		if object.lastIndex <= kept[0].Position.Index {
			others = append(others, object.getName())
		}
	}
	return manifests, others
}
