package continuous

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// SourceFunc calls use with the nodes of the cluster clusterID, or of any one cluster if that is
// empty, until a call does not satisfy backup.IsUnavailable. It returns the result of the last call.
type SourceFunc func(ctx context.Context, clusterID string, use func(backup.Source) error) error

// AddSnapshot stores and verifies one snapshot. It deletes no other, and may run beside a follower.
func AddSnapshot(ctx context.Context, objects objectstore.Store, useSource SourceFunc) (backup.Summary, error) {
	r := repository{objects}
	c, err := r.loadCatalog(ctx)
	if err != nil {
		return backup.Summary{}, err
	}
	snapshot, summary, err := r.uploadSnapshot(ctx, useSource, c.clusterID)
	if err != nil {
		return summary, err
	}
	if err := r.verifySnapshot(ctx, snapshot); err != nil {
		return summary, err
	}
	if c.clusterID == "" {
		if err := r.claimURL(ctx, snapshot.ClusterID); err != nil {
			r.deleteParts(ctx, snapshot.UploadID, int((snapshot.Size+partSize-1)/partSize))
			return summary, err
		}
	}
	if err := r.writeJSON(ctx, snapshot.getName(), snapshot); err != nil {
		return summary, err
	}
	// A restore finds a snapshot only in the listing.
	if _, err := r.listObjectsWith(ctx, snapshot.getName()); err != nil {
		return summary, err
	}
	current, err := r.readHead(ctx, snapshot.ClusterID)
	switch {
	case errors.As(err, new(permanentError)):
		return summary, errors.Join(err, r.DeleteObject(ctx, snapshot.getName()))
	case err != nil || current.Index >= snapshot.Position.Index:
		return summary, err
	}
	current.ClusterID, current.Index, current.Cursor = snapshot.ClusterID, snapshot.Position.Index, snapshot.Position.Cursor
	return summary, r.writeJSON(ctx, headName, current)
}

// uploadSnapshot stores the parts of a snapshot. Until the caller stores the manifest, no restore uses them.
func (r repository) uploadSnapshot(ctx context.Context, useSource SourceFunc, clusterID string) (snapshot manifest, summary backup.Summary, err error) {
	err = useSource(ctx, clusterID, func(source backup.Source) (err error) {
		source.IsForJournal = true
		parts := r.newPartWriter(ctx, 1+rand.Uint64N(math.MaxUint64))
		summary, err = source.Write(ctx, parts)
		if err == nil {
			err = parts.finishUpload()
		}
		if err == nil {
			snapshot, err = newManifest(summary, parts)
		}
		if err != nil {
			parts.abortUpload(ctx)
		}
		return err
	})
	return snapshot, summary, explainRefusal(err)
}

func newManifest(summary backup.Summary, parts *partWriter) (manifest, error) {
	start := summary.JournalStart
	if start == nil {
		return manifest{}, backup.ErrEarlierRelease
	}
	position, err := batch.ParsePosition(start.Position)
	return manifest{
		ClusterID: summary.Header.GetClusterId(), Position: position, Time: time.Unix(0, start.TimeNs).UTC(), UploadTime: time.Now().UTC(),
		PurgeCursor: start.PurgeCursor, UploadID: parts.uploadID, Size: parts.size,
	}, err
}

// verifySnapshot reads snapshot back, and checks it against the cluster's digest. Its error satisfies isDamage unless the store has failed.
func (r repository) verifySnapshot(ctx context.Context, snapshot manifest) error {
	err := backup.Verify(&partReader{ctx: ctx, repository: r, snapshot: snapshot})
	switch {
	case err == nil:
		return nil
	case errors.As(err, new(downloadError)):
		return fmt.Errorf("verify %s: %w", snapshot.getName(), err)
	}
	return fmt.Errorf("%s %w: %w", snapshot.getName(), errCorrupt, err)
}
