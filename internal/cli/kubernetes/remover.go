package kubernetes

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	retryInterval = time.Second
	// maxRemovalCount keeps the search for running nodes at the addresses of one removal within its timeout.
	maxRemovalCount = 256
)

// Settings holds the flags of the command fleet remove-pods.
type Settings struct {
	// APIAddress is the host and port of the API server.
	APIAddress              string
	ServiceAccountDirectory string
	// Namespace is empty for all namespaces.
	Namespace, Selector string
	// TrustsNodeDeletion also removes the pods of a node that is deleted or out of service, whose kubelet reports nothing.
	// It is off because anyone can delete the Node of a machine that is only cut off, and still serves. Turn it on
	// where only a cloud controller deletes Nodes, after their machines are gone. See journal/kubernetes.md.
	TrustsNodeDeletion bool
}

// RemoveFunc removes members from the roster. A name that the cluster does not have is no error.
type RemoveFunc func(ctx context.Context, names []string) error

type remover struct {
	settings *Settings
	logger   *slog.Logger
	// pendingNames has as keys the members of terminated pods whose removal has not succeeded yet.
	pendingNames sync.Map
	hasPending   syncutil.Wakeup
}

// RunRemover removes the member of each selected pod that has terminated, until ctx ends. Several can run at once.
// A pod that is deleted while none runs stays in the roster.
func RunRemover(ctx context.Context, settings *Settings, removeMembers RemoveFunc, logger *slog.Logger) {
	r := &remover{settings: settings, logger: logger, hasPending: syncutil.NewWakeup()}
	var removals sync.WaitGroup
	defer removals.Wait()
	removals.Go(func() { r.runRemovals(ctx, removeMembers) })
	watcher := podWatcher{settings: settings}
	for ; ctx.Err() == nil; clock.Sleep(ctx, retryInterval) {
		if err := watcher.watchPods(ctx, r.handlePod); err != nil && ctx.Err() == nil {
			logger.Warn("cannot watch the pods", "error", err)
		}
	}
}

func (r *remover) handlePod(changed *pod, isDeleted bool) {
	switch {
	case changed.isReportedTerminated(), r.settings.TrustsNodeDeletion && changed.hasLostItsNode():
		r.pendingNames.Store(changed.getMemberName(), nil)
		r.hasPending.Notify()
	case isDeleted:
		r.logger.Warn("a deleted pod may still run; once it is gone, remove it with tidemark fleet remove", "name", changed.getMemberName())
	}
}

func (r *remover) runRemovals(ctx context.Context, removeMembers RemoveFunc) {
	for maxCount := maxRemovalCount; ctx.Err() == nil; {
		names := r.samplePendingNames(maxCount)
		if len(names) == 0 {
			select {
			case <-r.hasPending:
			case <-ctx.Done():
			}
			continue
		}
		if err := removeMembers(ctx, names); err != nil {
			r.logger.Warn("cannot remove terminated pods yet", "count", len(names), "error", err)
			maxCount = max(len(names)/2, 1) // One refused name fails its whole command, and must not block the others.
			clock.Sleep(ctx, retryInterval)
			continue
		}
		maxCount = maxRemovalCount
		for _, name := range names {
			r.pendingNames.Delete(name)
		}
	}
}

func (r *remover) samplePendingNames(maxCount int) (names []string) {
	for name := range r.pendingNames.Range {
		names = append(names, name.(string))
	}
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:min(len(names), maxCount)]
}
