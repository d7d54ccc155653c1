package continuous

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
)

// abandonedUploadAge is the time since its last part after which an upload without a manifest may be deleted.
const abandonedUploadAge = time.Hour

// deleteExpiredObjects deletes only on the evidence of a manifest that it has read. That an object is absent from the listing,
// or cannot be read, never makes another one expendable. It removes the expired objects from c, also if it fails.
func (a *auditor) deleteExpiredObjects(ctx context.Context, c *catalog, latestPurge purge, storedIndex uint64) error {
	now, writerTime := time.Now(), a.GetStatus().Time
	isExpired := func(snapshot manifest) bool { // One clock can be wrong.
		return min(now.Sub(snapshot.UploadTime), writerTime.Sub(snapshot.Time)) >= a.options.Retention
	}
	base, isPurged := c.selectBase(isExpired, latestPurge, storedIndex)
	if base.UploadID != a.baseUploadID && base.UploadID != 0 {
		if err := a.checkSnapshot(ctx, base); err != nil { // It may have been read back a whole retention ago.
			return err
		}
		a.baseUploadID = base.UploadID
	}
	if isPurged && !base.FollowsPurge { // The deletion removes the other evidence first, and may be interrupted.
		base.FollowsPurge = true
		if err := a.repository.writeJSON(ctx, base.getName(), base); err != nil {
			return err
		}
	}
	abandoned, err := a.listAbandonedParts(ctx, c, base)
	if err != nil {
		return err
	}
	manifests, others := c.removeExpiredObjects(base, latestPurge)
	others = append(others, abandoned...)
	if len(manifests)+len(others) == 0 {
		return nil
	}
	if err := a.checkOwnership(ctx); err != nil {
		return err
	}
	for _, names := range [][]string{manifests, others} { // In this order, no manifest outlives an object that it needs.
		deletions, ctx := errgroup.WithContext(ctx)
		deletions.SetLimit(transferCount)
		for _, name := range names {
			deletions.Go(func() error { return a.repository.DeleteObject(ctx, name) })
		}
		if err := deletions.Wait(); err != nil {
			return err
		}
	}
	a.options.Logger.Info("deleted expired objects", "count", len(manifests)+len(others), "oldest_cursor", base.Position.Cursor)
	return nil
}

// selectBase returns the snapshot that replaces everything before it, or the zero manifest: the newest whole one that
// is expired, or else the first after a purge. isPurged reports that an object before it may hold purged text.
func (c *catalog) selectBase(isExpired func(manifest) bool, latestPurge purge, storedIndex uint64) (base manifest, isPurged bool) {
	needsBase := false // A snapshot with purged text after the base began before the purge, so the journal up to it has none.
	for _, snapshot := range c.snapshots {
		isErased := latestPurge.isErasedIn(snapshot)
		needsBase = needsBase || snapshot.FollowsPurge || !isErased && base.UploadID == 0
		if isErased && c.isWhole(snapshot) && snapshot.Position.Index <= storedIndex && (needsBase || isExpired(snapshot)) {
			base, isPurged, needsBase = snapshot, isPurged || needsBase, false
		}
	}
	return base, isPurged
}

// removeExpiredObjects returns the names of the objects that precede base, and of the snapshots with purged text.
func (c *catalog) removeExpiredObjects(base manifest, latestPurge purge) (manifests, others []string) {
	for index := range c.damagedManifests {
		if index < base.Position.Index {
			manifests = append(manifests, fmt.Sprintf(manifestNameFormat, index))
			delete(c.damagedManifests, index)
		}
	}
	c.snapshots = slices.DeleteFunc(c.snapshots, func(snapshot manifest) bool {
		isExpired := snapshot.Position.Index < base.Position.Index || base.UploadID != 0 && !latestPurge.isErasedIn(snapshot)
		if isExpired {
			manifests, others = append(manifests, snapshot.getName()), appendNames(others, c.uploads[snapshot.UploadID])
		}
		return isExpired
	})
	c.journal = slices.DeleteFunc(c.journal, func(object journalObject) bool {
		isExpired := object.lastIndex <= base.Position.Index
		if isExpired {
			others = append(others, object.getName())
		}
		return isExpired
	})
	return manifests, others
}

// listAbandonedParts returns the old temporary files, and the parts of each old upload that lacks a manifest. A manifest may be
// absent only from the listing, so such an upload must also have begun before base ended, or have no last part.
func (a *auditor) listAbandonedParts(ctx context.Context, c *catalog, base manifest) (names []string, _ error) {
	isRecent := func(part objectstore.Object) bool {
		return c.newestTime.Sub(part.ModificationTime) < abandonedUploadAge
	}
	precedesBase := func(part objectstore.Object) bool {
		return base.UploadID != 0 && slices.ContainsFunc(c.uploads[base.UploadID], func(other objectstore.Object) bool { return part.ModificationTime.Before(other.ModificationTime) })
	}
	for uploadID, parts := range c.uploads {
		switch {
		case uploadID == 0:
			names = appendNames(names, slices.DeleteFunc(slices.Clone(parts), isRecent))
		case slices.ContainsFunc(parts, isRecent) || slices.ContainsFunc(c.snapshots, func(snapshot manifest) bool { return snapshot.UploadID == uploadID }):
		case precedesBase(parts[0]):
			names = appendNames(names, parts)
		case parts[len(parts)-1].Size == partSize+checksumSize && len(c.damagedManifests) == 0:
			_, err := a.repository.readObject(ctx, fmt.Sprintf(partNameFormat, uploadID, len(parts)))
			if errors.Is(err, fs.ErrNotExist) {
				names = appendNames(names, parts)
			} else if err != nil && !isDamage(err) {
				return nil, err
			}
		}
	}
	return names, nil
}

func appendNames(names []string, objects []objectstore.Object) []string {
	for _, object := range objects {
		names = append(names, object.Name)
	}
	return names
}
