package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const ownershipCheckInterval = time.Second

// owner is the content of the object ownerName. Of two followers, the one with the greater owner continues.
// So a delayed write of the earlier one cannot undo a takeover: the later one only repeats its own write.
type owner struct {
	Generation int64  `json:"generation"`
	FollowerID string `json:"follower_id"`
}

func (o owner) compareTo(other owner) int {
	return cmp.Or(cmp.Compare(o.Generation, other.Generation), cmp.Compare(o.FollowerID, other.FollowerID))
}

// takeOwnership makes any earlier follower exit.
func (f *Follower) takeOwnership(ctx context.Context) error {
	var previous owner
	if err := f.repository.readJSON(ctx, ownerName, &previous); err != nil && !isDamage(err) {
		return err
	}
	f.owner.Generation = max(previous.Generation+1, time.Now().UnixNano()) // The clock orders the followers if the object is lost.
	return f.repository.writeJSON(ctx, ownerName, f.owner)
}

// checkOwnership returns a permanent error if a later follower has started.
// Until that is noticed both write, which is harmless, since they copy the same journal.
func (f *Follower) checkOwnership(ctx context.Context) error {
	var current owner
	switch err := f.repository.readJSON(ctx, ownerName, &current); {
	case err != nil && !isDamage(err):
		return err
	case current.compareTo(f.owner) > 0:
		return permanentError{errors.New("another follower has taken over this URL; run only one for each URL")}
	case current == f.owner:
		return nil
	}
	// The objects may have been replaced by those of another cluster.
	if err := f.checkHead(ctx); err != nil {
		return err
	}
	return f.repository.writeJSON(ctx, ownerName, f.owner)
}

// watchOwnership returns only a permanent error, or that of ctx.
func (f *Follower) watchOwnership(ctx context.Context) error {
	for clock.Sleep(ctx, ownershipCheckInterval) {
		if err := f.retryTask(ctx, "checking for another follower", maxJournalRetryDelay, func() error { return f.checkOwnership(ctx) }); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// readHead returns the zero head if the object is absent or corrupt, and a permanent error unless it belongs to clusterID.
func (r repository) readHead(ctx context.Context, clusterID string) (current head, _ error) {
	switch err := r.readJSON(ctx, headName, &current); {
	case isDamage(err):
		return head{}, nil
	case err == nil && current.ClusterID != clusterID:
		return head{}, permanentError{newForeignError(headName, current.ClusterID, clusterID)}
	default:
		return current, err
	}
}

// claimURL writes the first head, unless another cluster has one or is about to write one. It needs no conditional write:
// each process stores a claim and then looks for other claims and the head, so of two processes at least one finds the other.
func (r repository) claimURL(ctx context.Context, clusterID string) error {
	claimName := claimPrefix + clusterID
	if err := r.writeObject(ctx, claimName, nil); err != nil {
		return err
	}
	// The head replaces the claim. One that remains matters only while there is neither a head nor a snapshot.
	defer r.DeleteObject(ctx, claimName) //nolint:errcheck // The credentials may not permit deletions.
	objects, err := r.listObjectsWith(ctx, claimName)
	if err != nil {
		return err
	}
	for _, object := range objects {
		if otherID, isClaim := strings.CutPrefix(object.Name, claimPrefix); isClaim && otherID != clusterID {
			return fmt.Errorf("%w; delete that object if no such backup is starting", newForeignError(object.Name, otherID, clusterID))
		}
	}
	if current, err := r.readHead(ctx, clusterID); err != nil || current.ClusterID != "" {
		return err
	}
	return r.writeJSON(ctx, headName, head{ClusterID: clusterID})
}
